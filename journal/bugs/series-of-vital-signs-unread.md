# Critical vital signs in a series were neither read nor reported

Found by a tester (a model). `HR 170's`, `HR 80, 120, 170`, `sats 98% at home, 78% now` and `HR/SpO2: 170/78` got acuity 5, with nothing in `ignored`.

The apostrophe was read as feet; `170's` is now a heart rate. In the others, a comma ended the label's reach, and labels after a slash were not recognised.
Their critical numbers are now an `unreadable_value`, which allows only an urgent label. They are not read, because wider patterns have repeatedly moved numbers
to the wrong column. On five clinics, none of the four notes then got a mild label. The 1,830 strings with digits in the tests and reproductions parse as before.

A series covers only heart rates of three digits and saturations with `%`: in `BP 120/80, 72, 20`, each number is another vital sign.
The cost is an abstention for `HR 80, 170` where 170 is a height.

Test: `tests/model/test_later_readings.py`.
