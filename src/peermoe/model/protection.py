"""What protects a clinic's notes. A clinic has joined with the founding model, so no later one weakens it."""

from typing import Any, Final

import msgspec

from peermoe.errors import InputError
from peermoe.model.builtin.spec import Options, parse_stored_options
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import OPTIONS_TYPES
from peermoe.text import Vocabulary

# option -> the function that selects its stricter value
_PROTECTIVE_OPTIONS: Final = {
    "min_note_count": max,
    "min_signature_note_count": max,
    "reveal_single_note_terms": min,
}


def restrict_spec(spec: ModelSpec, founding: ModelSpec) -> ModelSpec:
    """Return `spec` with the founding model's filter and options wherever those are stricter."""
    spec = msgspec.structs.replace(spec, options=spec.options | _find_stricter_options(spec, founding))
    given, limit = (item.vocabulary or Vocabulary() for item in (spec, founding))
    if {*given.additions} <= {*limit.additions} and (given.is_closed or not limit.is_closed):
        return spec
    additions = {*limit.additions}.intersection(given.additions if given.is_closed else limit.additions)
    return msgspec.structs.replace(spec, vocabulary=Vocabulary(additions=tuple(sorted(additions))))


def check_protective_options(old: ModelSpec, new: ModelSpec, founding: ModelSpec) -> None:
    """Refuse a new value that clinics would ignore. `old` may have one from an earlier release."""
    for name, limit in _find_stricter_options(new, founding).items():
        if name in new.options and new.options[name] != old.options.get(name):
            raise InputError(
                f"{name} is {str(new.options[name]).lower()}, but clinics have joined with "
                f"{str(limit).lower()}; only `init` can give their notes less protection"
            )


def _find_stricter_options(spec: ModelSpec, founding: ModelSpec) -> dict[str, Any]:
    """A custom model's options come from the clinic's own code."""
    if (options_type := OPTIONS_TYPES.get(spec.name)) is None:
        return {}
    given = msgspec.structs.asdict(parse_stored_options(spec, options_type))
    limits = msgspec.structs.asdict(Options()) | (founding.options if founding.name in OPTIONS_TYPES else {})
    return {
        name: limits[name]
        for name, select_stricter in _PROTECTIVE_OPTIONS.items()
        if name in given and select_stricter(given[name], limits[name]) != given[name]
    }
