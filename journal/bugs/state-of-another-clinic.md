# A clinic crashed on another clinic's backup

Found by a tester (a model). The start ended with a `msgspec.ValidationError` and no path if the backup held one of this clinic's contributions.

`owner.json` named only the network. It now names the clinic too, which also keeps out the other clinic's personal parts. Without that file, the pins' metadata shows who wrote them.
A mismatch fails the start with the path. A directory without the file and without either clinic's contributions is still adopted.

Tests: `test_state_directory_of_another_clinic_is_refused`, `test_pins_identify_the_clinic_of_a_directory_without_a_record`.
