"""The agent's inventory of bundles, and the transfers that the directive orders."""

from collections.abc import Iterable

from tideover.protocol import events, history, instructions
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.instructions import Output
from tideover.protocol.messages import Directive, FetchOrder, LinkFailure, Refusal, Source

OUTDATED_OUTPUT_MESSAGE = (
    "output/ may lack the files' last versions, which `tideover export` reads from the checkpoint"
)


class CacheState:
    """Tracks which bundles this node holds, fetches, uploads and publishes.

    Attributes:
        digests: Held bundles. The digest is None while the node's own ranks produce the bundle.
        copy_ids: Tell each held copy from an earlier copy of the same bundle.
    """

    def __init__(self, output: Output, retry_seconds: float) -> None:
        self.digests: dict[BundleKey, str | None] = {}
        self.copy_ids: dict[BundleKey, object] = {}
        self.stored: set[BundleKey] = set()
        self.corrupt_in_store: set[BundleKey] = set()
        self.published: set[BundleKey] = set()
        self.publishing: dict[BundleKey, bool] = {}
        self._output = output
        self._retry_seconds = retry_seconds
        self._fetching: dict[BundleKey, Source | None] = {}
        self._cancelled_sources: dict[BundleKey, Source | None] = {}
        self._failed_at: dict[tuple[BundleKey, Source | None], float] = {}
        self.uploading: set[BundleKey] = set()
        self._spilled: set[BundleKey] = set()
        self._upload_rate: float | None = None
        self._is_publication_paused = False
        self._published_early: set[BundleKey] = set()
        self._refusals: dict[BundleKey, tuple[float, Refusal]] = {}  # With the first one's time.

    @property
    def is_writing_to_store(self) -> bool:
        """Whether an upload or a publication is under way."""
        return bool(self.uploading or self.publishing)

    @property
    def is_publishing_commit(self) -> bool:
        """Whether a publication other than the final one is under way."""
        return not all(self.publishing.values())

    def is_fetching_from_peer(self, key: BundleKey) -> bool:
        """Return whether a fetch of the bundle is under way, and not one from the store."""
        return self._fetching.get(key) is not None

    def list_refusals(self) -> tuple[Refusal, ...]:
        """Omit those that a retry has not confirmed, since a release may have been under way."""
        refusals = (refusal for _, refusal in self._refusals.values())
        return tuple(item for item in refusals if item.seconds >= self._retry_seconds)

    def list_refused_keys(self) -> tuple[BundleKey, ...]:
        """Return the bundles for which the cache has had no room, at one try or more."""
        return tuple(self._refusals)

    def expect(self, key: BundleKey) -> None:
        """Note that this node's ranks are about to produce the bundle."""
        self.release(key)
        self.digests[key] = None

    def release(self, key: BundleKey, *, is_corrupt: bool = False) -> None:
        """Drop the bundle, and any transfer of it."""
        self._cancel_fetch(key)
        self._cancel_upload(key)
        self._cancelled_sources.pop(key, None)
        self._spilled.discard(key)
        self.copy_ids.pop(key, None)
        self._refusals.pop(key, None)
        if key in self.digests:
            if self.digests.pop(key) is not None:
                self._output.append(
                    history.BundleReleased(
                        checkpoint_id=key[0], group=key[1], is_corrupt=is_corrupt
                    )
                )
            self._output.append(instructions.ReleaseBundle(key))

    def handle(self, event: events.BundleEvent, now: float) -> LinkFailure | None:
        """Apply an event. Return the failure to report if a peer was unreachable."""
        key = event.key
        checkpoint_id, group = key
        match event:
            case events.BundleReady(digest=digest):
                self._revert_cancellation(key)
                self._add_bundle(key, digest)
            case events.BundleCorrupt(is_released=True):
                self.publishing.pop(key, None)
            case events.BundleCorrupt():
                self._report_problem(f"the cached copy of {_describe(key)} is corrupt")
                self.publishing.pop(key, None)
                self.release(key, is_corrupt=True)
            case events.FetchFailed() if instructions.CancelFetch(key) in self._output:
                pass  # It is the failure of a fetch that another one is about to replace.
            case events.FetchFailed() if key in self._fetching:
                source = self._fetching.pop(key)
                self._failed_at[key, source] = now
                if event.cause == "corrupt":
                    self._report_problem(f"could not fetch {_describe(key)}: {event.message}")
                    if source is None:
                        self.corrupt_in_store.add(key)
                        self._output.append(history.BundleUnusable(*key, cause="store"))
                elif event.cause == "cache":
                    self._note_refusal(key, event.message, now)
                elif event.cause == "unreachable" and source is not None:
                    return LinkFailure(source.node_id)
            case events.AllocationFailed() if key in self.digests:
                self._note_refusal(key, event.message, now)
            case events.UploadDone() if key in self.uploading:
                self.uploading.remove(key)
                self.stored.add(key)
            case events.PublishDone() if key in self.publishing:
                is_final = self.publishing.pop(key)
                (self.published if is_final else self._published_early).add(key)
                self._output.append(
                    history.OutputPublished(
                        checkpoint_id=checkpoint_id, group=group, is_final=is_final
                    )
                )
        return None

    def release_unretained(self, retained_ids: Iterable[str]) -> None:
        """Forget everything about other checkpoints."""
        retained = set(retained_ids)
        for key in [key for key in self.digests if key[0] not in retained]:
            self.release(key)
        for keys in (self.stored, self.corrupt_in_store, self.published, self._published_early):
            keys -= {key for key in keys if key[0] not in retained}
        self._refusals = {key: item for key, item in self._refusals.items() if key[0] in retained}
        sources = self._cancelled_sources.items()
        self._cancelled_sources = {key: source for key, source in sources if key[0] in retained}
        self._failed_at = {
            attempt: time for attempt, time in self._failed_at.items() if attempt[0][0] in retained
        }

    def reconcile(self, directive: Directive, owned_groups: Iterable[int], now: float) -> None:
        """Start and cancel transfers so that they match the directive."""
        orders = {order.key: order for order in directive.fetches}
        for key, source in list(self._fetching.items()):
            if key not in orders or not self._may_fetch_from(orders[key], source):
                self._cancel_fetch(key)
        for order in directive.fetches:
            self._fetch(order, now)

        for key in sorted(self.uploading.difference(directive.uploads)):
            self._cancel_upload(key)
        is_writing = directive.uploads or directive.final_publications
        if is_writing and directive.upload_bytes_per_second != self._upload_rate:
            self._upload_rate = directive.upload_bytes_per_second
            self._output.append(instructions.SetUploadRate(self._upload_rate))
        for key in directive.uploads:
            if self.digests.get(key) and key not in self.uploading and key not in self.stored:
                self.uploading.add(key)
                self._output += [history.UploadStarted(*key), instructions.StartUpload(key)]

        for key in directive.released:
            self.release(key)
        for key in directive.spilled:
            if self.digests.get(key) and key not in self._spilled and key not in self.uploading:
                self._spilled.add(key)
                self._output.append(instructions.SpillBundle(key))

        self._reconcile_publications(directive, owned_groups)

    def _reconcile_publications(self, directive: Directive, owned_groups: Iterable[int]) -> None:
        if directive.is_publication_paused != self._is_publication_paused:
            self._is_publication_paused = directive.is_publication_paused
            self._output.append(instructions.SetPublicationPaused(self._is_publication_paused))
        for key in directive.final_publications:
            self._publish(key, is_final=True)
        if directive.committed_id is not None:
            for group in owned_groups:
                self._publish((directive.committed_id, group), is_final=False)

    def _note_refusal(self, key: BundleKey, message: str, now: float) -> None:
        start_time = self._refusals[key][0] if key in self._refusals else now
        had_refusals = bool(self.list_refusals())
        self._refusals[key] = (start_time, Refusal(key, now - start_time, message))
        if self.list_refusals() and not had_refusals:
            self._report_problem(f"no room for {_describe(key)}: {message}")

    def _revert_cancellation(self, key: BundleKey) -> None:
        """Keep a copy that has arrived before the driver got the instruction to cancel it."""
        if key not in self._cancelled_sources or instructions.CancelFetch(key) not in self._output:
            return
        self._fetching[key] = self._cancelled_sources.pop(key)
        self._output[:] = [
            item
            for item in self._output
            if not isinstance(item, instructions.CancelFetch | instructions.StartFetch)
            or item.key != key
        ]

    def _add_bundle(self, key: BundleKey, digest: str) -> None:
        self._refusals.pop(key, None)
        if key in self._fetching:
            source = self._fetching.pop(key)
            source_name = source.node_id if source else "store"
        elif key in self.digests:
            source_name = "capture"
        else:
            self._output.append(instructions.ReleaseBundle(key))
            return
        self.digests[key], self.copy_ids[key] = digest, object()
        self._output.append(
            history.BundleHeld(
                checkpoint_id=key[0], group=key[1], digest=digest, source=source_name
            )
        )

    def _may_fetch_from(self, order: FetchOrder, source: Source | None) -> bool:
        if order.is_source_assigned and (order.key, order.sources[0]) not in self._failed_at:
            return source == order.sources[0]
        return source in order.sources

    def _fetch(self, order: FetchOrder, now: float) -> None:
        key = order.key
        if order.digest and self.digests.get(key) not in (None, order.digest):
            self.release(key, is_corrupt=True)
        if key in self.digests or key in self._fetching or not order.sources:
            return
        never = now - self._retry_seconds - 1
        source = min(order.sources, key=lambda item: self._failed_at.get((key, item), never))
        if now - self._failed_at.get((key, source), never) >= self._retry_seconds:
            self._fetching[key] = source
            self._output.append(instructions.StartFetch(key, source, order.digest))

    def _publish(self, key: BundleKey, *, is_final: bool) -> None:
        is_done = key in self.published or key in self._published_early
        is_group_busy = any(group == key[1] for _, group in self.publishing)
        if self.digests.get(key) and not is_done and not is_group_busy:
            self.publishing[key] = is_final
            self._output.append(instructions.PublishOutput(key, is_final))

    def _cancel_fetch(self, key: BundleKey) -> None:
        if key in self._fetching:
            source = self._fetching.pop(key)
            if instructions.CancelFetch(key) not in self._output:  # Else it has not even started.
                self._cancelled_sources[key] = source
            self._output.append(instructions.CancelFetch(key))

    def _cancel_upload(self, key: BundleKey) -> None:
        if key in self.uploading:
            self.uploading.remove(key)
            self._output.append(instructions.CancelUpload(key))

    def _report_problem(self, message: str) -> None:
        self._output.append(history.Problem(message=message))


def _describe(key: BundleKey) -> str:
    return f"checkpoint {key[0]}, group {key[1]}"
