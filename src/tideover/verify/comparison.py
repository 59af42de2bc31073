"""Finds the first difference between two jobs in their states, files and variables."""

from typing import NamedTuple

from tideover.output.comparison import compare_contents
from tideover.rank.verification.messages import DIGEST_SEPARATOR, Observation
from tideover.verify.record import IgnoredNames, JobRecord, Position, Sample

MAX_LISTED_COUNT = 5
# States that differ after set-up must be equal before this step, or an earlier one.
MAX_INITIALISATION_STEP = 3


class Difference(NamedTuple):
    """`sample` is the differing one, or None for a file that the code after `job.run` wrote."""

    description: str
    fault_count: int
    sample: Sample | None = None


class Comparison:
    """Compares jobs with `reference`, an uninterrupted one that finished."""

    def __init__(self, reference: JobRecord, ignored_names: IgnoredNames) -> None:
        self._reference = reference
        self._ignored_names = ignored_names
        self._expected = _index_observations(reference)

    def find_first_difference(self, record: JobRecord) -> Difference | None:
        """Compare the state and the files at every step boundary, and then the published files."""
        samples = [s for s in record.samples if (s.rank, s.observation.step) in self._expected]
        samples.sort(key=lambda sample: (sample.fault_count, sample.observation.step, sample.rank))
        problems = [self._compare_sample(sample) for sample in samples]
        # Set-up may leave memory uninitialised that the first steps overwrite.
        first_equal_indices: dict[int, int] = {}
        for index, (sample, problem) in enumerate(zip(samples, problems, strict=True)):
            if problem is None and sample.observation.step <= MAX_INITIALISATION_STEP:
                first_equal_indices.setdefault(sample.rank, index)
        for index, (sample, problem) in enumerate(zip(samples, problems, strict=True)):
            if problem and index > first_equal_indices.get(sample.rank, -1):
                step = sample.observation.step
                location = Position(sample.rank, step - 1).describe()
                if sample.is_restored:
                    location = f"rank {sample.rank}, after the restore at step {step}"
                return Difference(f"{location}: {problem}", sample.fault_count, sample)
        if record.outcome.state == "finished":
            for path, problem in compare_contents(self._reference.files, record.files).items():
                if path not in self._ignored_names:
                    writer = (self._reference.writer_positions | record.writer_positions).get(path)
                    location = f"rank {writer.rank}, after job.run" if writer else "after job.run"
                    text = f"{location}: output file {path} {problem}"
                    return Difference(text, len(record.faults))
        return None

    def compare_earlier_variables(self, record: JobRecord, sample: Sample) -> dict[str, str]:
        """Describe the variables that already differed when the step before `sample` began."""
        samples = [item for item in record.samples if item.rank == sample.rank]
        index = next(index for index, item in enumerate(samples) if item is sample)
        if sample.is_restored or not index:
            return {}
        return self._compare_variables(sample.rank, samples[index - 1].observation)

    def compare_last_variables(self, record: JobRecord) -> dict[tuple[int, str], str]:
        """Describe each variable that differs at its rank's last boundary, by rank and name."""
        observations = {sample.rank: sample.observation for sample in record.samples}
        return {
            (rank, name): text
            for rank, observation in sorted(observations.items())
            for name, text in self._compare_variables(rank, observation).items()
        }

    def list_unseeded_sources(self, record: JobRecord) -> list[str]:
        """Return the generators that gave other numbers in `record` before any fault."""
        sources = {
            source: None
            for sample in record.samples
            if (expected := self._expected.get((sample.rank, sample.observation.step)))
            for source, fingerprint in sample.observation.unseeded_sources.items()
            if not sample.fault_count and expected.unseeded_sources.get(source) != fingerprint
        }
        return list(sources)

    def _compare_sample(self, sample: Sample) -> str | None:
        actual = sample.observation
        expected = self._expected[sample.rank, actual.step]
        problems = compare_contents(expected.state, actual.state)
        # A container differs whenever it gains or loses an item, which is the better name.
        keys = [key for key in problems if not any(k.startswith(f"{key}[") for k in problems)]
        texts = [f"{key} {problems[key]}" for key in keys if key not in self._ignored_names]
        for path, problem in sorted(compare_contents(expected.files, actual.files).items()):
            if path not in self._ignored_names:
                texts.append(f"output file {path} {problem}")
        if actual.is_ended != expected.is_ended:
            texts.append(
                f"until or step_count {'ends' if actual.is_ended else 'continues'} the run"
            )
        return join_items(texts, "; ") or None

    def _compare_variables(self, rank: int, actual: Observation) -> dict[str, str]:
        expected = self._expected.get((rank, actual.step), actual).variables
        texts = {}
        for name in expected | actual.variables:
            initial = (expected.get(name) or actual.variables[name])[0]
            expected_value = expected.get(name, (initial, initial))[1]
            actual_initial, value = actual.variables.get(name, (initial, initial))
            # Another value after set-up is uninitialised memory, a time or the like.
            is_comparable = actual_initial == initial and name not in self._ignored_names
            if is_comparable and value != expected_value:
                texts[name] = _describe_change(name, expected_value or "unset", value or "unset")
        # The items of a list that has grown add nothing to its length.
        for name in list(texts):
            if any(name[:end] in texts for end, character in enumerate(name) if character == "["):
                del texts[name]
        return texts


def join_items(items: list[str], separator: str) -> str:
    """Join the first few items, and count the rest."""
    rest = [f"and {len(items) - MAX_LISTED_COUNT} more"] if items[MAX_LISTED_COUNT:] else []
    return separator.join([*items[:MAX_LISTED_COUNT], *rest])


def _describe_change(name: str, expected: str, actual: str) -> str:
    expected, actual = (text.partition(DIGEST_SEPARATOR)[0] for text in (expected, actual))
    if expected == actual:
        return f"`{name}`, {actual}, has different contents"
    return f"`{name}` is {actual}, expected {expected}"


def _index_observations(record: JobRecord) -> dict[tuple[int, int], Observation]:
    return {(item.rank, item.observation.step): item.observation for item in record.samples}
