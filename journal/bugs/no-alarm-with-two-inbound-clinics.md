# No alarm while two inbound clinics save nothing

**Found by.** A tester, which is a model.

**Symptom.** With one of three inbound clinics stopped, rounds closed without saves, and `status` had no alarm.

**Cause.** The alarm required fewer than two live inbound clinics, but an inbound author needs two others.

**Fix.** Without a live outbound-only clinic, the alarm requires three. With one, a warning says that the two do not save. It costs nothing.

**Test.** `tests/coordinator/test_alarms.py`

The tester's case then showed the alarm.
