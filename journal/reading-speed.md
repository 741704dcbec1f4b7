# The speed of reading notes

**Problem.** The fixes of 0.5.0 made a built-in prediction 3.5 times as slow, and doubled the time to read FHIR.

All figures are CPU time on a shared machine whose other cores were busy, so only ratios carry over. 0.4.0 is 49f2097e, and 0.5.0 is 2626e091.

## Where the time went

A generated note has six numbers. Of its 396 microseconds in a batch, 270 were in the reader of vital signs. Python's `re` tried each pattern at every character, because they began with assertions,
and searched up to 56 characters before each number for a label. Line breaks and markup took under 5. A single note took 3.1 ms, of which 1 ms looked the same terms up in the filter of trained words 14 times, one part at a time.

**The limit** of this design is its calls. A single note needs over 1,000 small calls of NumPy and `re`, at about a microsecond each.

## Changes

| Change | Own gain |
|---|---|
| The reader caches a label by its clause and a value by its spelling. Each rare layout has a first test that starts with a literal or a digit. | 270 to 42 microseconds a note |
| A request looks its words up once, in all parts of the filter. A bound skips the notes whose label no milder vital sign can change. | With the reader, a single note from 3.1 to 1.3 ms |
| FHIR resources are built once, as structs that the garbage collector ignores, and paths are followed without lists. | `data check` of 20,000 visits: 15.6 to 16.2 s, to 7.2 to 8.0. 0.4.0 takes 6.3 to 8.0. |
| The client's unit check reads only texts that name an ambiguous column, and each value once. | 10,000 records with four such columns: 4.5 to 0.19 s |
| Empty alternatives for `?` in the pattern of a value, and a stricter first test for trailing labels | 42.4 to 41.9 microseconds. Not kept. |

No cache has a whole note as its key: a label's has at most the 40 characters before a number.

## Results

`peermoe serve` with each release's own model of 24 generated clinics, alternately, three times. The last column includes [revision 3](bugs/remark-makes-note-mild.md), which scores many notes twice.

| Server's CPU time | 0.4.0 | 0.5.0 | 1153c66d |
|---|---|---|---|
| A note in a batch of 1,000, microseconds | 98 to 135 | 402 to 443 | 151 to 167 |
| A request for one note, ms | 2.1 to 2.9 | 4.2 to 4.9 | 2.6 to 3.5 |
| A CDS Hooks card, ms | 2.3 to 3.7 | 5.0 to 6.7 | 4.2 to 4.6 |
| Start of a clinic with 200,000 notes, s (`benchmarks.large_site`, one run) | 3.5 | 5.8 | 3.9 |

**The target, 0.4.0's figures, is missed** by about 1.4 times for predictions. 0.4.0 did not read the vital signs of a network without columns, and that still takes 42 microseconds, a third of them in one regular expression.
The rest of the profile is flat: no other line has over 2.5%. The next step would be a compiled tokeniser and reader, for which the default model would need a C compiler.

Requests of over 10,000 notes are still [answered one at a time](bugs/concurrent-requests-exhaust-memory.md). All large requests share one thread, so concurrency would only interleave them. That was not measured.

## The answers are identical

Compared with 0.5.0 at 31fc4391, before the fixes of wrong answers:

| Input | Compared | Differences |
|---|---|---|
| 65,000 messy texts, from the tests' strings and random mixes of labels, numbers and separators, and 18,000 real ones from NEISS, the MIMIC-IV-ED demo and BANKING77 | Filtered records and reports. Every second text also under two sets of columns. | 0 of 166,040 |
| Generated, messy and real notes, for seven exports of revisions 1 and 2 | Labels, exact probabilities, reasons and `ignored`, in batches and alone | 0 of 81,640 |
| 30,000 randomly damaged FHIR resources, and 3,000 visits in random layouts | Resources, notes and messages | None |
| Up to 4,000 messy texts and cells, under two sets of units | The client's unit check | None |
