"""Clients of the metadata services. A deadline is in seconds since the Unix epoch."""

import math
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from typing import Annotated, ClassVar

import aiohttp
import msgspec

from tideover.agent.settings import NoticeSettings

# A failed request, or a reply that cannot be parsed.
SOURCE_ERRORS = (aiohttp.ClientError, TimeoutError, ValueError, msgspec.DecodeError)
REQUEST_TIMEOUT_SECONDS = 2.0
LINK_LOCAL_URL = "http://169.254.169.254"
# A rebalance recommendation drains the node for this long.
REBALANCE_WINDOW_SECONDS = 600.0
# Azure enables Scheduled Events on the first request, which can take two minutes.
AZURE_FIRST_TIMEOUT_SECONDS = 130.0
# The shortest lead of Compute Engine's `maintenance-event`. Some machine types get more.
GOOGLE_MAINTENANCE_SECONDS = 60.0


class NoticeSource(ABC):
    """One metadata service. Methods raise `SOURCE_ERRORS`."""

    default_url: ClassVar[str] = LINK_LOCAL_URL
    timeout_hint: ClassVar[str] = ""

    def __init__(self, settings: NoticeSettings, session: aiohttp.ClientSession) -> None:
        self.url = self.default_url if settings.url is None else settings.url
        self._settings, self._session = settings, session

    @property
    def is_drain_recommended(self) -> bool:
        """Whether `read_deadline` has found recent advice to leave that has no deadline."""
        return False

    @abstractmethod
    async def read_failure_domain(self) -> str:
        """Return this machine's zone and type. Call this before `read_deadline`."""

    @abstractmethod
    async def read_deadline(self, max_pause_seconds: float) -> float | None:
        """Return the announced end of this machine. It is constant while the notice is.

        A pause that may last `max_pause_seconds` or longer counts as the end.
        """

    async def _request(
        self,
        path: str,
        headers: Mapping[str, str],
        method: str = "GET",
        timeout_seconds: float | None = None,
    ) -> str:
        async with self._session.request(
            method,
            self.url + path,
            headers=headers,
            allow_redirects=False,
            raise_for_status=True,
            timeout=aiohttp.ClientTimeout(total=timeout_seconds or REQUEST_TIMEOUT_SECONDS),
        ) as response:
            text = (await response.text()).strip()
        if response.status != 200 or not text:
            raise ValueError(f"{path} returned status {response.status} without a value")
        return text


class _InstanceAction(msgspec.Struct):
    action: str
    time: Annotated[datetime, msgspec.Meta(tz=True)]


class AwsSource(NoticeSource):
    """EC2's Spot interruption notice, through IMDSv2."""

    timeout_hint = (
        ". In a container the reply with IMDSv2's token needs a hop limit of 2: run `aws ec2 "
        "modify-instance-metadata-options --http-put-response-hop-limit 2`, or set it in the "
        "launch template"
    )
    _token: str | None = None
    _noticed_at: float | None = None

    async def read_failure_domain(self) -> str:
        zone = await self._read("placement/availability-zone")
        return f"{zone}/{await self._read('instance-type')}"

    async def read_deadline(self, max_pause_seconds: float) -> float | None:
        if (text := await self._read_optional("spot/instance-action")) is None:
            self._noticed_at = None
            return None
        notice = msgspec.json.decode(text, type=_InstanceAction)
        self._noticed_at = self._noticed_at or time.time()
        # The bound holds even if this machine's clock is behind. Hibernation begins at once.
        max_seconds = 0.0 if notice.action == "hibernate" else 120.0
        return min(notice.time.timestamp(), self._noticed_at + max_seconds)

    async def _read_optional(self, item: str) -> str | None:
        try:
            return await self._read(item)
        except aiohttp.ClientResponseError as error:
            if error.status == 404 and error.request_info.method == "GET":
                return None
            raise

    async def _read(self, item: str) -> str:
        path, header = f"/latest/meta-data/{item}", "X-aws-ec2-metadata-token"
        if self._token is not None:
            try:
                return await self._request(path, {header: self._token})
            except aiohttp.ClientResponseError as error:
                if error.status != 401:  # 401 means that the session token has expired.
                    raise
        lifetime = {f"{header}-ttl-seconds": "21600"}
        self._token = await self._request("/latest/api/token", lifetime, "PUT")
        return await self._request(path, {header: self._token})


class AwsRebalanceSource(AwsSource):
    """Also leaves an instance for which EC2 recommends rebalancing."""

    _recommended_at: float | None = None

    @property
    def is_drain_recommended(self) -> bool:
        return time.time() - (self._recommended_at or -math.inf) < REBALANCE_WINDOW_SECONDS

    async def read_deadline(self, max_pause_seconds: float) -> float | None:
        deadline = await super().read_deadline(max_pause_seconds)
        is_unwarned = deadline is None and self._recommended_at is None
        if is_unwarned and await self._read_optional("events/recommendations/rebalance"):
            self._recommended_at = time.time()
        return deadline


class GoogleSource(NoticeSource):
    """Compute Engine's `preempted` and `maintenance-event` values, which carry no deadline."""

    default_url = "http://metadata.google.internal"
    _deadline: float | None = None

    async def read_failure_domain(self) -> str:
        paths = [await self._read(item) for item in ("zone", "machine-type")]
        return "/".join(path.rpartition("/")[2] for path in paths)

    async def read_deadline(self, max_pause_seconds: float) -> float | None:
        value = await self._read("preempted")
        if value not in ("TRUE", "FALSE"):
            raise ValueError(f"expected TRUE or FALSE for `preempted`, not {value[:80]!r}")
        if value == "TRUE":
            seconds = self._settings.preemption_seconds
        elif await self._read("maintenance-event") == "TERMINATE_ON_HOST_MAINTENANCE":
            seconds = GOOGLE_MAINTENANCE_SECONDS
        else:  # A live migration pauses the VM for less than a second.
            self._deadline = None
            return None
        self._deadline = min(self._deadline or math.inf, time.time() + seconds)
        return self._deadline

    async def _read(self, item: str) -> str:
        headers = {"Metadata-Flavor": "Google"}
        return await self._request(f"/computeMetadata/v1/instance/{item}", headers)


class _Compute(msgspec.Struct, rename="camel"):
    name: str
    location: str
    vm_size: str
    zone: str = ""


class _ScheduledEvent(msgspec.Struct, rename="pascal"):
    event_type: str
    resources: list[str]
    not_before: str = ""
    duration_in_seconds: float = -1  # -1 is unknown.

    def is_short_pause(self, max_pause_seconds: float) -> bool:
        return self.event_type == "Freeze" and 0 <= self.duration_in_seconds < max_pause_seconds

    def parse_deadline(self) -> float:
        """Azure's guides show both RFC 1123 and ISO 8601. A started event has no time."""
        if not self.not_before:
            return 0.0
        try:
            deadline = datetime.fromisoformat(self.not_before)
        except ValueError:
            deadline = parsedate_to_datetime(self.not_before)
        return deadline.replace(tzinfo=deadline.tzinfo or UTC).timestamp()


class _ScheduledEvents(msgspec.Struct, rename="pascal"):
    events: list[_ScheduledEvent]


class AzureSource(NoticeSource):
    """Scheduled Events. They include other VMs' events."""

    _name = ""
    _timeout_seconds = AZURE_FIRST_TIMEOUT_SECONDS

    async def read_failure_domain(self) -> str:
        path = "/metadata/instance/compute?api-version=2021-02-01"
        text = await self._request(path, {"Metadata": "true"})
        compute = msgspec.json.decode(text, type=_Compute)
        self._name = compute.name.casefold()
        return "/".join(filter(None, (compute.location, compute.zone, compute.vm_size)))

    async def read_deadline(self, max_pause_seconds: float) -> float | None:
        path = "/metadata/scheduledevents?api-version=2020-07-01"
        text = await self._request(path, {"Metadata": "true"}, "GET", self._timeout_seconds)
        self._timeout_seconds = REQUEST_TIMEOUT_SECONDS
        deadlines = [
            event.parse_deadline()
            for event in msgspec.json.decode(text, type=_ScheduledEvents).events
            if self._name in map(str.casefold, event.resources)
            and not event.is_short_pause(max_pause_seconds)
        ]
        return min(deadlines, default=None)


SOURCES: dict[str, type[NoticeSource]] = {
    "aws": AwsSource,
    "aws-rebalance": AwsRebalanceSource,
    "gcp": GoogleSource,
    "azure": AzureSource,
}
