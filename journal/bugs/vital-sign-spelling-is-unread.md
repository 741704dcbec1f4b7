# A vital sign in another spelling was not read

**Found by.** A tester, which is a model.

**Symptom.** `B/P 82/50`, `BP (!) 82/50`, `72% on 4L NC` and `smoker: no HR 170` had no effect, and were not reported.

**Cause.** Without columns, a number was keyed to the one token before it. With columns, a bare percentage needed `RA`, and any preceding `no` cancelled a measurement.

**Fix.** One reader serves both kinds of network. It knows oxygen devices, and only a denied finding or threshold, such as `no fever over 38`, cancels a measurement. A removed measurement still ends a denial, which it did not with columns. [note-reading.md](../note-reading.md) has the design and its cost.

**Test.** `tests/model/test_note_properties.py`, `tests/model/builtin/test_implicit_cells.py`
