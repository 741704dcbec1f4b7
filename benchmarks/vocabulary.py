"""How many names change the text filter's result, and its time per note. See docs/privacy.md.

Usage: pip install faker; python -m benchmarks.vocabulary
"""

import time

from faker import Faker

from peermoe.data.generate import generate_clinics
from peermoe.text import TextFilter, Vocabulary

LOCALES = ("en_US", "en_GB", "en_IE", "en_NZ", "en_IN", "es_MX", "de_DE")
NAME_COUNT = 5000
TEMPLATES = (
    ("Mrs {1} fell", str),
    ("{0} {1} c/o chest pain", str),
    ("{1}, {0} chest pain", str.upper),
    ("fell at home with {0} {1} and hit head", str.upper),
    ("pt {0} {1} c/o chest pain", str.lower),
    ("fell, {1} came along", str),
    ("fell, {1} came along", str.lower),
)


def main() -> None:
    filter_text = TextFilter(Vocabulary()).filter_text
    names = {}
    for locale in LOCALES:
        faker = Faker(locale)
        faker.seed_instance(1)
        names[locale] = [(faker.first_name(), faker.last_name()) for _ in range(NAME_COUNT)]
    for template, change_case in TEMPLATES:
        example = change_case(template.format("Zebulon", "Quarrington"))
        expected = filter_text(example)
        print(example)
        for locale in LOCALES:
            count = sum(filter_text(change_case(template.format(*n))) != expected for n in names[locale])
            print(f"  {locale}: {count / NAME_COUNT:.1%}")
    notes = [text for clinic in generate_clinics("skew", 50, seed=0) for text in clinic.train_texts]
    for prefix in ("", "Zebulon Quarrington, MRN 48151623. "):
        started_at = time.process_time()
        for note in notes:
            filter_text(prefix + note)
        print(f"{1e6 * (time.process_time() - started_at) / len(notes):.0f} us per note after {prefix!r}")


if __name__ == "__main__":
    main()
