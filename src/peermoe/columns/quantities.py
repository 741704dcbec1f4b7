"""The clinical quantities that are recognised by a column's name, with their units and thresholds."""

import functools
import math
import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Final, NamedTuple


class Unit(NamedTuple):
    """A value in the base unit is `(value - offset) * factor`."""

    factor: float = 1.0
    offset: float = 0.0

    def convert_to_base(self, value: float) -> float:
        # Rounding makes 100.4 F equal to 38 C.
        return float(f"{(value - self.offset) * self.factor:.9g}")

    def convert_from_base(self, value: float) -> float:
        return value / self.factor + self.offset


@dataclass(frozen=True, eq=False)
class Quantity:
    # A regular expression for its names. ` ?` stands for any separator between words.
    names: str
    # By spelling, in lower case. The first is the base unit, in which the other fields are.
    units: Mapping[str, Unit]
    plausible_range: tuple[float, float]
    # The units that a number without one can have, if there are several.
    implicit_units: tuple[str, ...] = ()
    # A typical median.
    typical_value: float = 1.0
    # True if one number can be plausible in several implicit units.
    is_ambiguous: bool = False
    # Clinical cut-offs, in ascending order: a value is abnormal below a low one, and from a high one.
    # More of them cost a small network accuracy; see journal/structured-columns.md.
    low_thresholds: tuple[float, ...] = ()
    high_thresholds: tuple[float, ...] = ()
    # The low and the high cut-off at which a vital sign alone needs urgent review.
    critical_thresholds: tuple[float, float] = (-math.inf, math.inf)

    @property
    def base_unit(self) -> str:
        return next(iter(self.units))

    @property
    def has_known_scale(self) -> bool:
        return not self.is_ambiguous and self.units is not TIME_UNITS

    def is_plausible(self, value: float) -> bool:
        return self.plausible_range[0] <= value <= self.plausible_range[1]

    def is_critical(self, value: float) -> bool:
        return not self.critical_thresholds[0] <= value < self.critical_thresholds[1]

    def count_thresholds(self, value: float) -> int:
        """Return how many clinical cut-offs `value` has passed."""
        return sum(value < low for low in self.low_thresholds) + sum(
            value >= high for high in self.high_thresholds
        )

    def get_unit_name(self, unit: Unit | None) -> str:
        return next((name for name, candidate in self.units.items() if candidate == unit), "")

    def find_typical_unit(self, median: float) -> Unit | None:
        """Return the one of `implicit_units` in which the positive `median` is most typical."""
        return min(
            (self.units[name] for name in self.implicit_units),
            key=lambda unit: abs(math.log(unit.convert_from_base(self.typical_value) / median)),
            default=None,
        )


def _define_units(definitions: Mapping[str, float | Unit]) -> dict[str, Unit]:
    return {
        spelling: unit if isinstance(unit, Unit) else Unit(unit)
        for spellings, unit in definitions.items()
        for spelling in spellings.split(",")
    }


_DAY: Final = 1 / 365.25
TIME_UNITS: Final = _define_units(
    {
        "years,year,yrs,yr,y,yo,y/o,y.o,yom,yof": 1,
        "months,month,mths,mth,mos,mon,mo,m/o,m": 1 / 12,
        "weeks,week,wks,wk,w,w/o": 7 * _DAY,
        "days,day,d,do,d/o": _DAY,
        "hours,hour,hrs,hr,h": _DAY / 24,
        "minutes,minute,mins,min": _DAY / 1440,
    }
)
_RATES: Final = "/min,/minute,/m,per min,per minute,pm,bpm"
_PRESSURE_UNITS: Final = _define_units({"mmhg,mm hg,mm/hg,mm[hg],torr": 1, "kpa": 7.50062, "cmhg": 10})
_PRESSURE: Final = "(?:n?i?bp|b/p|(?:blood ?)?pressure)"

TEMPERATURE: Final = Quantity(
    "temp(?:erature?|eratura)?|t ?max",
    _define_units({"c,celsius,centigrade,cel": 1, "f,fahrenheit": Unit(5 / 9, 32), "k": Unit(1, 273.15)}),
    (13, 47),
    ("c", "f"),
    37,
    low_thresholds=(32, 35),
    high_thresholds=(38, 40),
    critical_thresholds=(35, 40),
)
HEART_RATE: Final = Quantity(
    "heart ?rate|pulse(?: ?rate)?|hr",
    _define_units({f"{_RATES},b/min,beats,beats/min,beats per min,beats per minute": 1}),
    (0, 350),
    low_thresholds=(40, 50),
    high_thresholds=(111, 131, 150),
    critical_thresholds=(40, 131),
)
RESPIRATORY_RATE: Final = Quantity(
    "(?:resp(?:iratory|iration)?|breathing) ?rate|resp(?:iration)?s?|respr|rr",
    _define_units({f"{_RATES},rpm,br/min,breaths,breaths/min,breaths per min,breaths per minute": 1}),
    (0, 130),
    low_thresholds=(9,),
    high_thresholds=(25, 35),
    critical_thresholds=(9, 25),
)
SATURATION: Final = Quantity(
    "s[pa] ?[o0]2|(?:[o0]2 ?|oxygen ?)?sat(?:uration)?s?|pulse ?ox(?:imetry)?|pox|popct|o2",
    _define_units({"%,percent,pct": 1, "fraction": 100}),
    (20, 100),
    ("%", "fraction"),
    98,
    low_thresholds=(80, 85, 90, 92, 94),
    critical_thresholds=(92, math.inf),
)
SYSTOLIC: Final = Quantity(
    f"sbp|sys(?:t|tolic)?(?: ?{_PRESSURE})?|{_PRESSURE} ?sys(?:t|tolic)?",
    _PRESSURE_UNITS,
    (0, 370),
    low_thresholds=(70, 80, 90),
    high_thresholds=(220,),
    critical_thresholds=(90, 220),
)
DIASTOLIC: Final = Quantity(
    f"dbp|dia(?:s|stolic)?(?: ?{_PRESSURE})?|{_PRESSURE} ?dia(?:s|stolic)?",
    _PRESSURE_UNITS,
    (0, 300),
)
# Both pressures in one cell. Its value is the systolic one.
BLOOD_PRESSURE: Final = replace(SYSTOLIC, names="n?i?bp|b/p|blood ?pressure")
# De-identified exports write an age over 89 as up to 300.
AGE: Final = Quantity("aged?", TIME_UNITS, (0, 320), low_thresholds=(29 * _DAY, 0.25, 1, 3, 12))
# Some exports code an unrated pain as 13.
PAIN: Final = Quantity("pain", _define_units({"/10,of 10,out of 10": 1}), (0, 13))
GLUCOSE: Final = Quantity(
    "(?:blood ?)?(?:glucose|sugar)|gluc?|c?bgl?|bsl|fsbg",
    _define_units({"mg/dl": 1, "mmol/l,mmol": 18.016, "g/l": 100}),
    (0, 3000),
    ("mg/dl", "mmol/l"),
    110,
    True,
    (40, 54, 70),
    (250, 400, 600),
)
QUANTITIES: Final = (
    *(TEMPERATURE, HEART_RATE, RESPIRATORY_RATE, SATURATION, SYSTOLIC, DIASTOLIC, BLOOD_PRESSURE),
    *(AGE, PAIN, GLUCOSE),
    Quantity(
        "gcs|glasgow(?: ?coma)?", _define_units({"/15,of 15": 1}), (3, 15), low_thresholds=(6, 9, 13, 15)
    ),
    Quantity(
        "weight|wt",
        _define_units(
            {"kg,kgs,kilos,kilograms": 1, "g,grams": 1e-3, "lb,lbs,pounds": 0.45359237}
            | {"oz,ounces": 0.028349523, "st,stone": 6.35029318}
        ),
        (0, 700),
        ("kg", "lb", "g"),
        75,
        True,
    ),
    Quantity(
        "height|ht",
        _define_units({"cm": 1, "m": 100, "mm": 0.1, 'in,inch,inches,"': 2.54, "ft,feet,'": 30.48}),
        (0, 280),
        ("cm", "m", "in"),
        168,
        True,
    ),
    Quantity(
        "creatinine|creat",
        _define_units({"mg/dl": 1, "umol/l,\u03bcmol/l": 1 / 88.42}),
        (0, 80),
        ("mg/dl", "umol/l"),
        1,
        True,
    ),
    Quantity(
        "lactate", _define_units({"mmol/l": 1, "mg/dl": 1 / 9.008}), (0, 50), ("mmol/l", "mg/dl"), 1.5, True
    ),
    Quantity("ha?emoglobin|hg?b", _define_units({"g/dl": 1, "g/l": 0.1}), (0, 30), ("g/dl", "g/l"), 13, True),
)
# Any other column whose name ends in a unit of time, such as `onset_hours`.
_DURATION: Final = Quantity(
    ".+(?=(?:year|month|week|day|hour|hr|minute|min)s$)", TIME_UNITS, (-math.inf, math.inf)
)
# Words of a column's name that do not change its quantity.
_MODIFIERS: Final = (
    "(?:triage|ed|initial|first|last|arrival|admission|patient|pt|vitals?|vs|body|oral|poc|serum|value|reading"
    "|score|scale|level|total|result|measured|at|on|in|visit|deg|degrees|[0-9]){0,4}"
)


class NamedQuantity(NamedTuple):
    quantity: Quantity | None
    # The unit that the name declares, as `weight_lb` does.
    unit: Unit | None


def remove_separators(name: str) -> str:
    return re.sub(r"[\W_]", "", name.casefold().replace("\u2082", "2"))


@functools.lru_cache(maxsize=1024)
def identify_column(name: str) -> NamedQuantity:
    for quantity in (*QUANTITIES, _DURATION):
        units = {remove_separators(spelling): unit for spelling, unit in quantity.units.items()}
        pattern = f"{_MODIFIERS}(?:{quantity.names}){_MODIFIERS}?({'|'.join(units)})?{_MODIFIERS}"
        if match := re.fullmatch(pattern, remove_separators(name)):
            return NamedQuantity(quantity, units[match[1]] if match[1] else None)
    return NamedQuantity(None, None)
