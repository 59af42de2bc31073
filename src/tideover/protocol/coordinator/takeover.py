"""The move of one group to a standby, while the group's routed instance is alive.

| Phase      | The standby                                  | Timeout                         |
|------------|----------------------------------------------|---------------------------------|
| preparing  | is being started, or the job does not run    | the source's slack              |
| preloading | loads the newest commit while the job runs   | the link's, and the slack       |
| logging    | waits for a cut from which the source logs   | likewise                        |
| shadowing  | loads that cut's bundle, and replays the log | likewise, and its lag must fall |
| deferred   | leaves the link to a commit's first copies   | the source's slack              |
| copying    | loads the bundle of a switch or of a hold    | the link's and the step timeout |

The takeover ends when the standby has the state of that bundle, and the route changes. Any phase
can lead to "copying": the earlier ones only put pages on the standby that it then need not fetch.
"""

from dataclasses import dataclass, field

from tideover.protocol.messages import Route, TakeoverPhase


@dataclass
class Takeover:
    """All that the coordinator knows about one move.

    Attributes:
        target: The standby's route.
        changed_at: When the phase began.
        base_id: The checkpoint from which the source logs and the shadow runs, while they should.
        is_speculative: The standby is needed only if the group's suspected node is lost. It stays
            in the phase "preparing", and its failure has no effect.
        is_optional: The group's node is only slow, so the standby yields to any other move.
        preload_seconds: The duration of the preload, once that has ended.
        first_lag: The time and the value of the shadow's first reported lag.
        shadow_started_at: When the shadow was first reported without a lag.
    """

    target: Route
    changed_at: float
    phase: TakeoverPhase = "preparing"
    base_id: str | None = None
    is_speculative: bool = False
    is_optional: bool = False
    preload_seconds: float = 0.0
    first_lag: tuple[float, float] | None = None
    shadow_started_at: float | None = None
    started_at: float = field(init=False)

    def __post_init__(self) -> None:
        self.started_at = self.changed_at

    @property
    def needs_hold(self) -> bool:
        """Whether the group should stop for the standby."""
        return self.phase == "copying"

    @property
    def is_precopying(self) -> bool:
        """Whether the standby obtains pages while the job runs."""
        return self.phase in ("preloading", "logging", "shadowing")

    def set_speculative(self, is_speculative: bool) -> None:
        """Note whether the group's node is only suspected."""
        self.is_speculative = is_speculative

    def set_base(self, base_id: str | None) -> None:
        """Order the log and the shadow from the checkpoint `base_id`, or end both with None."""
        self.base_id, self.first_lag, self.shadow_started_at = base_id, None, None

    def note_preload(self, now: float) -> None:
        """The standby has loaded the newest commit."""
        self.preload_seconds = max(self.preload_seconds, now - self.changed_at)

    def note_shadow(self, now: float) -> float:
        """The shadow runs, and has no lag yet. Return for how many seconds that has been so."""
        if self.shadow_started_at is None:
            self.shadow_started_at = now
        return now - self.shadow_started_at

    def note_lag(self, lag_seconds: float, now: float) -> tuple[float, float]:
        """Apply a sample of the shadow, and return `first_lag`."""
        self.first_lag = self.first_lag or (now, lag_seconds)
        return self.first_lag

    def enter_phase(self, phase: TakeoverPhase, now: float) -> None:
        """Change the phase, or stay in it."""
        if phase != self.phase:
            self.phase, self.changed_at = phase, now
        if phase == "preparing":
            self.set_base(None)
