# A cell's second reading was dropped

Found by a tester (a model). A saturation of `98% (78% RA)` or a heart rate of `80 bpm, 170 bpm` got acuity 5, with nothing in `ignored`.

A second number with a unit counted as a conversion, as in `37 C 98.6 F`, and was never compared with the first. Also, `78 low` passed as a flow in litres,
and `78% on` as a share of oxygen. A second reading that is more abnormal now makes the cell an `unreadable_value`, unless it is within 1.5% of the first
in another unit. On five clinics, the tester's five records then abstained.

The next tester found that the first fix also refused `78% RA, 92% on NRB`, which had been urgent, and missed `98%, 78% off O2`. A critical first reading now stays,
and any saturation below 90 in a remark counts, unless it is named as oxygen. That second fix again took `160 later` for litres, as a third tester found; it no longer does.

The cost is an abstention where the second number is only mildly abnormal, or an unnamed share of oxygen as in `98% (21%)`. Refusing every pair that differs would also have refused `78%, 98%`.

Test: `tests/model/test_later_readings.py`.
