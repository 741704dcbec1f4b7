# Category values were erased

**Found by.** A tester, which is a model.

**Symptom.** `Orange` got acuity 4 instead of 2. Dispatch codes such as `09E01` had no effect, even in the vocabulary file.

**Cause.** The filter took a cell's capital for a name's. The vocabulary's reader kept only letters. The cell parser read `09E01` as 90, and
`06C01` as 6 degrees.

**Fix.** A short capitalised cell is kept if it passes in lower case, unless its column's name announces names or identifiers. Codes can be
added, and are no numbers. A category that still loses a word allows only an urgent label. Cost: abstentions until a column's codes are
added; and a surname that is a dictionary word passes in a column whose name does not suggest a person.

**Test.** `tests/model/test_categories.py`
