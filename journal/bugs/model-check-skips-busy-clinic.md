# The model check skipped a clinic that was loading the model

**Found by** CI on a loaded machine. `model replace --model transformer` counted four of five clinics as ready, and went on.

**Wrong guess.** That the fifth had not rejoined after the previous replacement. It had run that model for 8 s, and its log shows no lost connection in that time.

**Cause.** `CheckModel` was a watched call, which fails once a probe is unanswered for about 0.3 s. The check imports PyTorch, which holds the GIL: another thread
of an importing process waited up to 0.47 s, beside one busy process on its core (one run).
The clinic then counted as absent, so the model would have been replaced without `--force` even if that clinic could not run it.
The failing run did not record why the clinic was absent, so this is the cause by inference.

**Fix.** The call is not watched. It ends with the session, after 120 s of silence, or with its own timeout. So a clinic that has just been paused delays the command by
that long. Evaluations and conversions stay watched: the first name the clinics that they skip, and the second turn to another clinic.

**Test.** `tests/coordinator/test_model_check.py` pauses a clinic for 3 s during the check, and fails without the fix.
