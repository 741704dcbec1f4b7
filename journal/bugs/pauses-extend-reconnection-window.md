# Paused clinics held back a round after a mass reconnection

Found by a model tester. After `model replace` with 1,000 clinics, of which a changing 5% were paused, `round open` waited for over 90 s. After a long outage the coordinator awaits every clinic.
It required all of them to be live at once, which never happened, and each return from a pause extended the wait, up to 240 s.

**Fix.** A clinic is awaited until its first return. Those that are absent again delay a round only if they are over a tenth of the fleet, as after a short outage.

**Cost.** A clinic that loses its connection again may miss that round.

**Test.** `tests/coordinator/test_reconnection_window.py`. The run with 1,000 clinics was not repeated.
