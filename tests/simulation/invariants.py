"""Safety properties, checked against the simulator's ground truth at the instant of each action."""

from collections import defaultdict

from tests.simulation.workload import (
    compute_expected_inputs,
    compute_expected_states,
    list_stencil_groups,
)
from tideover.protocol.steps import Stage, get_stage, get_step

# A holder that has been up and in contact with the store for this many failure timeouts is known.
SETTLING_TIMEOUTS = 3
MAX_ATTEMPTS = 3
# After a try at a cut that has found an obstacle, the next one follows within this time.
BACKOFF_SECONDS = 1.0


class InvariantError(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise InvariantError(message)


class Invariants:
    """`damaged_keys` are the bundles of which a fault has corrupted a copy."""

    def __init__(self, world):
        self._world = world
        self._groups = range(world.parameters.group_count)
        self.damaged_keys = set()
        self.unusable_ids = set()
        self.abandoned_ids = set()  # They load, but a node has reported them as unusable.
        self.expected_errors = ["injected error"]
        self._node_fault_count = 0
        self._obstructions = []
        self._work_seconds = {}
        self._proposals = set()
        self._start_positions = {}
        self._steps = {}
        self._published = set()
        self._committed_ids = set()
        self._moving_groups = {}  # By the id of a switch.
        self._switch_generations, self._undrained_counts = {}, {}
        self.images = defaultdict(dict)

    def note_node_faults(self, node_count):
        """Only the faults of most nodes, repeated ones, or one before any commit fail the job."""
        self._node_fault_count += node_count
        max_count = min(MAX_ATTEMPTS - 1, len(self._groups) // 2)
        if self._node_fault_count > max_count or not self._world.store.records[-1].commits:
            self.expected_errors += ["injected disk error", "the state does not fit"]

    def note_obstacle(self, seconds):
        """Obstacles form one obstruction, a (start, end) pair, if no try fits between them."""
        start_time, end_time = self._world.now, self._world.now + seconds
        if self._is_obstructed(start_time):
            start_time, previous_end_time = self._obstructions.pop()
            end_time = max(end_time, previous_end_time)
        self._obstructions.append((start_time, end_time))

    def check_proposal(self, record):
        """A revocation needs a group with no valid copy in the store or on an undisturbed node."""
        world, subject = self._world, (record.index, record.kind, record.checkpoint_id)
        is_new = subject not in self._proposals and record.index == len(world.store.records)
        self._proposals.add(subject)
        if record.kind != "revoke" or not is_new or record.checkpoint_id in self.unusable_ids:
            return
        if record.checkpoint_id in self.abandoned_ids:
            return
        since = world.now - SETTLING_TIMEOUTS * world.parameters.failure_timeout_seconds
        hosts = [host for host in world.get_live_hosts() if host.disturbed_until < since]
        stored_keys = {key for key in world.store.bundles if world.store.upload_times[key] < since}
        require(
            not all(
                self._is_valid_in(stored_keys, world.store.corrupt_keys, key)
                or any(self._is_valid_in(host.cache, host.corrupt_keys, key) for host in hosts)
                for key in ((record.checkpoint_id, group) for group in self._groups)
            ),
            f"P2: {record.checkpoint_id} is revoked although every group has a reachable copy",
        )

    def check_append(self, record):
        previous = self._world.store.records[-1]
        require(previous.kind != "finish", f"record {record.index} follows the finish")
        require(
            record.ballot > previous.ballot
            if record.kind == "leader"
            else record.leader == previous.leader,
            f"the {record.kind} record of ballot {record.ballot} follows {previous.ballot}",
        )
        for commit in (*record.commits, record.output):
            if commit and commit not in (*previous.commits, previous.output):
                self._check_saved(commit)
                self._committed_ids.add(commit.checkpoint_id)
        if boundary := previous.newest_boundary_commit:
            kept = record.newest_boundary_commit
            require(
                record.kind == "revoke" or (kept and kept.order >= boundary.order),
                f"P1: record {record.index} retires the newest boundary, {boundary.checkpoint_id}",
            )
        if record.kind == "commit" and previous.newest_commit:
            self._check_succession(previous.newest_commit, record.newest_commit)
        if record.kind == "revoke":
            self._check_fallback(record)
        if record.kind == "finish":
            keys = {(record.output.checkpoint_id, group) for group in self._groups}
            require(keys <= self._published, "P3: the job finishes with unpublished output")
            stored = record.newest_store_commit
            require(
                self._world.parameters.skips_final_flush or (stored and stored.is_final),
                "P3: the job finishes without its final state",
            )
        if previous.failure:
            require(
                record.outcome.state == "failed" if record.outcome else record.failure,
                f"P3: the {record.kind} record {record.index} drops a recorded failure",
            )

    def check_release(self, host, key):
        tail = self._world.store.records[-1]
        # The output commit of a stopped job is captured again from its last step.
        commits = (tail.newest_commit, None if tail.outcome else tail.output)
        if tail.kind != "finish" and key[0] in [item.checkpoint_id for item in commits if item]:
            require(
                key in self._world.store.bundles or self._count_copies(key) >= 2,
                f"P1: {host.id} releases {key}, which the newest commit needs",
            )

    def check_deletion(self, key):
        tail = self._world.store.records[-1]
        commits = [commit for commit in (*tail.commits, *tail.earlier, tail.output) if commit]
        require(
            key[0] not in [commit.checkpoint_id for commit in commits],
            f"P1: {key} is deleted from the store while a record names it",
        )

    def observe_plan(self, header):
        """A generation starts at the newest commit that its coordinator's ballot could know."""
        if header.state != "running" or header.generation in self._start_positions:
            return
        self._start_positions[header.generation] = header.position
        records = reversed(self._world.store.records)
        commit = next(r for r in records if r.ballot <= header.generation[:2]).newest_commit
        expected = commit.checkpoint_id if commit else header.launch_id
        require(
            header.position == expected,
            f"P2: generation {header.generation} starts at {header.position}, not at {expected}",
        )

    def observe_cut(self, cut):
        if cut.moving_groups and cut.checkpoint_id:
            self._moving_groups[cut.checkpoint_id] = cut.moving_groups

    def check_resume(self, instance, generation):
        require(instance.position, f"P2: {instance.id} resumes with the state of no checkpoint")
        images = self.images.get(instance.position)
        if instance.position in self._moving_groups:
            self._check_switch(instance, generation)
            images = None
        require(
            not images or len(images) == len(self._groups) or instance.generation == generation,
            f"P2: {instance.id} starts from {instance.position}, which a group has not captured",
        )
        is_first = (generation, instance.group) not in self._steps
        self._steps[generation, instance.group] = instance.step
        if instance.generation != generation and images:
            self._check_cut(instance.position)
        require(
            not is_first or instance.position == self._start_positions[generation],
            f"P2: group {instance.group} enters generation {generation} at {instance.position}",
        )

    def check_states(self, instance, states):
        require(
            states == compute_expected_inputs(len(self._groups), instance.group, instance.step),
            f"P3: {instance.id} computes step {instance.step} from wrong states",
        )

    def check_capture(self, bundle, routes, generation):
        """For a switch, note the messages that are in flight to and from the group."""
        self.images[bundle.checkpoint_id][bundle.group] = bundle.image
        if bundle.checkpoint_id in self._moving_groups:
            self._switch_generations[bundle.checkpoint_id] = generation
            counts = self._undrained_counts[bundle.checkpoint_id, bundle.group] = {}
            for group in list_stencil_groups(len(self._groups), bundle.group):
                peer = self._world.hosts[routes[group].node_id].instances.get(
                    routes[group].instance_id
                )
                if peer and peer.generation == generation:
                    counts[group] = (
                        bundle.image.sent_counts[group] - peer.image.received_counts[bundle.group],
                        peer.image.sent_counts[bundle.group] - bundle.image.received_counts[group],
                    )

    def check_risk(self, instance):
        """No instance computes beyond the bound, not even to get past an obstacle."""
        image, world = instance.image, self._world
        max_seconds = world.parameters.max_loss_seconds
        has_computed = image.work_seconds != self._work_seconds.get(instance.id)
        self._work_seconds[instance.id] = image.work_seconds
        if has_computed and image.work_seconds > max_seconds:
            times = image.capture_seconds.items()
            committed = (seconds for key, seconds in times if key in self._committed_ids)
            seconds = image.work_seconds - max(committed, default=0.0)
            require(seconds <= max_seconds, f"P4: {instance.id} puts {seconds:.1f} s at risk")

    def check_return(self):
        require(self._is_return_saved(), "P1: job.run returns before its last step is saved")

    def check_publication(self, bundle, is_final):
        require(
            any(
                record.checkpoint_id == bundle.checkpoint_id
                and record.kind == ("output" if is_final else "commit")
                for record in self._world.store.records
            ),
            f"P3: {bundle} is published without a record",
        )
        if is_final:
            require(bundle.image.point == "exited", f"P3: {bundle} is not final")
            self._published.add((bundle.checkpoint_id, bundle.group))

    def check_status(self, status):
        commits = [commit for record in self._world.store.records for commit in record.commits]
        require(
            status.committed_step in {0, *(commit.step for commit in commits)},
            f"P1: the status reports step {status.committed_step} as saved without a record",
        )

    def check_failure(self, outcome):
        is_exhausted = len(self._world.failed_attempts) >= MAX_ATTEMPTS
        is_obstructed = any(
            min(end_time, self._world.now) - start_time
            > self._world.parameters.max_loss_seconds / 2
            for start_time, end_time in self._obstructions
        )
        require(
            outcome.message.startswith(tuple(self.expected_errors))
            or (outcome.message.startswith("giving up") and is_exhausted)
            or (outcome.message.startswith("the program could not be saved") and is_obstructed),
            f"P6: a correct program failed: {outcome.message}",
        )

    def _check_saved(self, commit):
        world = self._world
        images = self._check_cut(commit.checkpoint_id)
        words = {image.word for image in images}
        require(
            commit.step == get_step(min(words)),
            f"P1: {commit.checkpoint_id} has the step words {words}, but step {commit.step}",
        )
        require(
            not commit.is_boundary
            or {(item.point, item.word) for item in images} == {("boundary", min(words))},
            f"P1: {commit.checkpoint_id} is not at a step boundary",
        )
        require(
            commit.is_final == all(image.point == "exited" for image in images),
            f"P1: {commit.checkpoint_id} has is_final={commit.is_final}",
        )
        self._check_stage(commit, images)
        for group in self._groups:
            key = (commit.checkpoint_id, group)
            copies = [host.cache[key] for host in world.hosts.values() if key in host.cache]
            stored = [world.store.bundles[key]] if key in world.store.bundles else []
            require(
                stored or key in self.damaged_keys or (commit.level == "memory" and copies[1:]),
                f"P1: {key} is committed at the {commit.level} level with {len(copies)} copies",
            )
            state = compute_expected_states(len(self._groups), images[group].iteration)[group]
            expected = (commit.step, state, commit.digests[group])
            for bundle in copies + stored:
                require(
                    (bundle.step, bundle.image.state, bundle.digest) == expected,
                    f"P1: {bundle} is committed as step {commit.step}",
                )

    def _check_stage(self, commit, images):
        lowest_stage = get_stage(min(image.word for image in images))
        points = {image.point for image in images if get_stage(image.word) == Stage.RETURNED}
        has_returned = bool(points - {"boundary"})
        if lowest_stage < Stage.STEPS:
            expected = "collectives"
        elif lowest_stage == Stage.RETURNED and commit.is_boundary:
            expected = "return"
        elif has_returned or (lowest_stage == Stage.RETURNED and self._is_return_saved()):
            expected = "epilogue"
        else:
            expected = "steps"
        require(
            commit.stage == expected and (lowest_stage == Stage.RETURNED or not has_returned),
            f"P1: {commit.checkpoint_id} has stage={commit.stage}; expected {expected}",
        )

    def _is_return_saved(self):
        commits = (commit for record in self._world.store.records for commit in record.commits)
        needs_store = not self._world.parameters.skips_final_flush
        return any(
            item.stage == "return" and (item.level == "store" or not needs_store)
            for item in commits
        )

    def _is_obstructed(self, time):
        return bool(self._obstructions) and time <= self._obstructions[-1][1] + BACKOFF_SECONDS

    def _check_cut(self, checkpoint_id):
        """Each group has received exactly what the others have sent to it. Return the images."""
        images = self.images[checkpoint_id]
        require(
            len(images) == len(self._groups), f"P1: not all groups have captured {checkpoint_id}"
        )
        for sender, image in images.items():
            line_count = len(images[(sender + 1) % len(images)].file_lines)
            require(
                line_count == image.appended_count,
                f"P1: {checkpoint_id} is no consistent cut: group {sender} has appended "
                f"{image.appended_count} lines to a file that has {line_count}",
            )
            for receiver in list_stencil_groups(len(images), sender):
                counts = image.sent_counts[receiver], images[receiver].received_counts[sender]
                require(
                    counts[0] == counts[1],
                    f"P1: {checkpoint_id} is no consistent cut: group {sender} has sent "
                    f"{counts[0]} messages to group {receiver}, which has received {counts[1]}",
                )
        return [images[group] for group in self._groups]

    def _check_switch(self, instance, generation):
        """A replacement continues the generation of its source, which had drained its links."""
        position = instance.position
        require(
            self._switch_generations.get(position) == generation,
            f"P2: {instance.id} enters {generation} from {position}, a switch of another one",
        )
        counts = self._undrained_counts[position, instance.group]
        require(
            instance.generation == generation or not any(map(any, counts.values())),
            f"P3: {instance.id} starts from {position} with the messages {counts} in flight",
        )

    def _check_fallback(self, record):
        fallback, excluded_ids = record.newest_commit, self.unusable_ids | self.abandoned_ids
        for commit in map(self._world.store.get_earlier_commit, record.earlier):
            require(
                commit.checkpoint_id in excluded_ids
                or commit.order > record.revoked[0].order
                or (fallback and commit.order < fallback.order),
                f"P2: record {record.index} falls back beyond the kept {commit.checkpoint_id}",
            )

    def _check_succession(self, previous, newest):
        """Every group of the newest commit has run on from the commit that it supersedes."""
        for image in self.images[newest.checkpoint_id].values():
            require(
                previous.checkpoint_id in image.capture_seconds,
                f"P2: {newest.checkpoint_id} supersedes {previous.checkpoint_id}, which it lacks",
            )

    def _count_copies(self, key):
        """A host that died, which no coordinator can rule out, still counts."""
        return sum(key in host.cache for host in self._world.hosts.values())

    def _is_valid_in(self, bundles, corrupt_keys, key):
        return key in bundles and key not in corrupt_keys
