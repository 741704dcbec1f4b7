"""What the coordinator's HTTP API reports about rounds and the fleet."""

from typing import Annotated, Literal

import msgspec

_Rate = Annotated[float, msgspec.Meta(ge=0, le=1)]
Shift = Literal["accuracy", "abstentions", "label_mix"]


class ChannelComparison(msgspec.Struct, frozen=True, array_like=True):
    """Rates on a clinic's test notes: first of the release that it serves, then of the newest model."""

    release: Annotated[str, msgspec.Meta(max_length=200)]
    accuracies: tuple[_Rate, _Rate]
    under_triage_rates: tuple[_Rate, _Rate] | None
    # Of the promotion. Releases up to 0.4 did not store it.
    version: int | None = None


class Quality(msgspec.Struct, frozen=True, array_like=True):
    """Of the newest model on a clinic's test notes, beside its accuracy."""

    # The mean cross-entropy of the answered notes.
    loss: Annotated[float, msgspec.Meta(ge=0, le=1000)] | None
    under_triage_rate: _Rate | None
    abstention_rate: _Rate


class ClinicResult(msgspec.Struct, kw_only=True, gc=False):
    """One clinic's part in a round. A clinic that never answered the round has no result."""

    # The experts that it set out to contribute to, and how many of those contributions were merged.
    contribution_count: int = 0
    included_count: int = 0
    # Seconds from the round's opening until it served every merge of those experts; None if it never did.
    done_s: float | None = None
    # Seconds from the round's opening until its last contribution was saved.
    saved_s: float | None = None
    # Seconds from the round's opening until its last contribution was trained and declared.
    trained_s: float | None = None
    # If it came to serve every expert as of some round's end during this round: the seconds from that
    # round's opening. Between back-to-back rounds that can be an earlier one.
    current_s: float | None = None
    accuracy: float | None = None
    comparison: ChannelComparison | None = None
    quality: Quality | None = None
    # Whether it has sent its closing report. Otherwise its shifts are unknown.
    has_finished: bool = False
    shifts: tuple[Shift, ...] = ()
    # Bytes sent to peers, and bytes of background refresh received, since its previous report.
    upload_bytes: int = 0
    refresh_bytes: int = 0
    # The rounds since the last one as of whose end it serves every expert.
    max_staleness: int = 0
    peak_upload_slots: int = 0


class LineageResult(msgspec.Struct, kw_only=True):
    expert: int | str
    lineage: int
    expected_count: int = 0
    merged_count: int = 0
    sealed_s: float | None = None
    committed_s: float | None = None
    version: int | None = None
    # Why the lineage did not merge in this round.
    deferral: str | None = None
    # contribution id -> the factor by which its norm was clipped
    clipped: dict[str, float] = {}


class RoundResult(msgspec.Struct, kw_only=True):
    round: int
    opened_at: float  # Unix time
    duration_s: float
    training: bool
    # Bytes on the coordinator's sockets, with TLS and TCP/IP headers, since the previous round closed.
    server_bytes: int = 0
    coordinator_cpu_s: float = 0.0
    clinics: dict[str, ClinicResult] = {}
    lineages: list[LineageResult] = []


class Status(msgspec.Struct, kw_only=True):
    """GET /v1/status"""

    round: int
    epoch: int
    server_bytes: int
    # "waiting" (for clinics or the next round), "saving", "merging", "serving", "closing", "paused"
    # or "finished"
    phase: str
    # Why no round is open, or why the ledger cannot commit; empty otherwise.
    detail: str
    sequence: int
    # The rounds that this process has closed, or found closed, under the configured run label.
    run_round_count: int
    round_opened_at: float | None
    round_deadline_s: float
    clinic_count: int
    live_clinic_count: int
    live_inbound_count: int
    # Those of `clinic_count` that neither train nor add to the allowance.
    storage_peer_count: int = 0
    # Only those that answer, vote and have the whole history. The others that answer are catching up.
    connected_witnesses: list[str]
    catching_up_witnesses: list[str] = []
    witness_count: int
    expected_contribution_count: int
    saved_contribution_count: int
    unmerged_contribution_count: int
    under_replicated_count: int
    # Versions, contributions and parts of remainders of which no clinic has a copy.
    lost_count: int = 0
    # Some of those that are heads, unmerged contributions or versions of a named release.
    destroyed: list[str] = []
    # Describes the ledger records that a recovery has lost, until the operator accepts that.
    ledger_loss: str = ""
    # The merges that a rollback can undo, if the clinics' disk limits have reduced them.
    retention_limit: int | None = None
    full_model_exchange_bytes: int
    allowance_bytes: int
    # While no round closes, each such time has one allowance.
    allowance_period_s: float
    is_paused: bool = False
    encoding: str = ""
    # Whether trainers' expert updates are masked. API deltas never are.
    is_masked: bool = False
    # Each note's budget, and what the rounds have used of it. None without differential privacy.
    privacy_epsilon: float | None = None
    privacy_epsilon_spent: float | None = None
    # Whether the witnesses have confirmed, during this request, that no other coordinator has taken over.
    is_confirmed: bool = False
    # While frames wait for the byte limiter: about how long until the clinics have gained the tokens.
    token_wait_s: float = 0.0
    # Why the coordinator cannot write its copy of the ledger; empty otherwise.
    disk_fault: str = ""
    # The nodes that are refused because of their protocol version; empty if there are none.
    version_mismatch: str = ""


class ClinicView(msgspec.Struct, kw_only=True):
    name: str
    # "live", "unresponsive" (paused or cut off), "disconnected", "never_connected" or "leaving"
    state: str
    absent_s: float | None
    inbound: bool
    # Its declared failure domain, in lower case.
    domain: str | None = None
    # "clinic" or "storage"
    role: str = "clinic"
    uplink_mbps: float | None
    downlink_mbps: float | None
    held_blob_count: int
    # The clinic's most recent failure or refusal, such as a bad export or a full disk.
    last_problem: str | None
    last_problem_round: int | None
    # "missing", "empty", "unreadable" or "invalid_rows", until the clinic's exports are repaired
    export_problem: str | None = None
    # The columns that it does not use, because their values are on another scale than the network's.
    incompatible_columns: tuple[str, ...] = ()
    software_version: str | None = None
    # Why its connections are refused, if its protocol version differs from the coordinator's.
    version_mismatch: str | None = None

    @property
    def needs_attention(self) -> bool:
        return bool(
            self.state != "live" or self.last_problem or self.export_problem or self.incompatible_columns
        )

    def drop_past_problem(self, round_number: int) -> "ClinicView":
        """Return the view without a `last_problem` that predates the round before `round_number`."""
        if self.last_problem_round is None or self.last_problem_round >= round_number - 1:
            return self
        return msgspec.structs.replace(self, last_problem=None, last_problem_round=None)

    # What the channel `approved` is to serve, and what it serves, or served when the clinic was connected.
    promoted_release: str | None = None
    promoted_version: int | None = None
    served_release: str | None = None
    served_version: int | None = None


class CohortView(msgspec.Struct, kw_only=True):
    expert: int
    lineage: int
    user_count: int


class LineageView(msgspec.Struct, kw_only=True):
    expert: int | str
    lineage: int
    version: int
    digest: str
    holders: tuple[str, ...]
    user_count: int
    unmerged_count: int
    # The earliest round that `rollback` can restore on this lineage.
    oldest_retained_round: int


class ReleaseView(msgspec.Struct, kw_only=True):
    name: str
    round: int
    created_at: float  # Unix time
    is_daily: bool
    is_promoted: bool = False
    # No clinic has a copy of one of its versions.
    is_lost: bool = False


class ReleaseScore(msgspec.Struct, kw_only=True):
    """A rate is None without notes to compute it from."""

    note_count: int
    urgent_count: int
    accuracy: float | None
    under_triage_rate: float | None
    abstention_rate: float | None


class FleetEvaluation(msgspec.Struct, kw_only=True):
    release: str
    total: ReleaseScore
    clinics: dict[str, ReleaseScore]
    # name -> "disconnected", "unresponsive", "timeout", "no_test_notes" or another error code
    absent_clinics: dict[str, str]


class FleetView(msgspec.Struct, kw_only=True):
    """GET /v1/fleet"""

    clinics: list[ClinicView]
    lineages: list[LineageView]
    # Contribution ids and heads ("expert 3, version 7") with fewer than two confirmed holders, and
    # incomplete copies of the ledger.
    under_replicated: list[str]
    # What `lost_count` counts.
    lost: list[str] = []
    # refusal or failure code -> count; it continues after a restart or a takeover
    problem_counts: dict[str, int]
    # Why training has stopped; empty otherwise.
    alarm: str = ""
    # Faults that need an operator, although training proceeds.
    warnings: list[str] = []
    # Those of `warnings` that concern failure domains.
    domain_warnings: list[str] = []
    # Those that concern the number of authors for a batch.
    author_warnings: list[str] = []
