"""Small ledger records and states for tests."""

from peermoe.blobs.store import compute_digest
from peermoe.ledger import records
from peermoe.ledger.state import create_state
from peermoe.model.protocol import SHARED, ModelSpec

CLINICS = ("a", "b", "c", "d")


def create_digest(label):
    return compute_digest(str(label).encode())


def create_genesis(witnesses=("w1", "w2", "w3"), expert_count=2, expert_length=1 << 18, **fields):
    spec = ModelSpec(
        name="test",
        labels=("1", "2"),
        expert_count=expert_count,
        expert_shapes={"weight": (expert_length,)},
        shared_shapes={"weight": (256,)},
    )
    return records.NetworkCreated(
        network="test",
        model=spec,
        encoding="int4",
        witnesses={name: f"key-{name}" for name in witnesses},
        initial_digests={expert: create_digest(expert) for expert in (SHARED, *range(expert_count))},
        **fields,
    )


def create_joined_state(**fields):
    state = create_state(create_genesis(**fields))
    for clinic in CLINICS:
        state.apply_record(records.ClinicJoined(clinic=clinic, key=f"key-{clinic}"))
    return state


def build_save(state, clinic="a", expert=0, base_version=None, **fields):
    """Return a valid save on `base_version`, by default the clinic's head, with `fields` replaced."""
    lineage = state.get_lineage(clinic, expert)
    base_version = state.get_head(lineage).number if base_version is None else base_version
    base = state.versions[expert].get(base_version)
    defaults = {
        "contribution_id": f"{clinic}:{expert}:{base_version}",
        "lineage": lineage,
        "base_digest": base.digest if base else create_digest("absent"),
        "digest": create_digest((clinic, expert, base_version)),
        "holders": tuple(name for name in CLINICS if name != clinic)[:2],
        "example_count": 10,
        "norm": 1.0,
    }
    return records.ContributionSaved(
        clinic=clinic, expert=expert, base_version=base_version, **defaults | fields
    )


def build_commit(state, lineage=0, **fields):
    """Return a valid merge of all the lineage's pending contributions, or else an empty version."""
    chain, head = state.lineages[lineage], state.get_head(lineage)
    version = state.last_numbers[chain.expert] + 1
    defaults = {
        "expert": chain.expert,
        "version": version,
        "parent_version": head.number,
        "digest": create_digest((chain.expert, version)) if chain.pending else head.digest,
        "round": state.round_number,
        "holders": ("c", "d"),
        "contributions": tuple(records.MergedContribution(identity, 0.5) for identity in chain.pending),
    }
    return records.VersionCommitted(lineage=lineage, **defaults | fields)
