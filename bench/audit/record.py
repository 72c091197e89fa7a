"""What an `bench audit promises` run records. Times are Unix times in seconds."""

import math
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# Starts a word in the private part of every request. No file, log or packet may contain it.
CANARY = "zqsecret"
# The canary with the conversation's number. No other node's memory may contain it.
SECRET_PATTERN = re.compile(CANARY.encode() + rb"[0-9a-f]{12}")

# Prompts use this template, which alternates between the record's published_texts.
TEMPLATE_NAME = "house"

PARTITION_ACTIONS = {"partition", "block_sending", "block_receiving"}
# The faults that replace a node's cache and records, with nothing or with an old copy.
ERASING_ACTIONS = {"wipe", "restore"}
STOPPING_ACTIONS = {"kill", "power_loss", "terminate", "forge", *ERASING_ACTIONS}

DEFAULT_NEIGHBOR_COUNT = 24
# The first nodes of each zone.
GATEWAY_COUNT = 2

NEVER = 1e20
# The relay delays a packet by at most 0.25 s. The rest is for the receiver's scheduling.
PACKET_LIFETIME_S = 1.0
RECORD_SPREAD_LIMIT_S = 15.0

Messages = list[dict[str, str]]
TraceEvent = dict[str, Any]
Trace = list[TraceEvent]


@dataclass
class Exchange:
    node: int
    kind: str
    secret: str
    # "openai" or "ollama".
    api: str
    is_streamed: bool
    # The messages as the model sees them: one variant per text that the template may have.
    variants: list[Messages]
    marked_bytes: list[int]
    max_tokens: int
    started_at: float = 0.0
    ended_at: float = 0.0
    is_disconnected: bool = False
    response_body: str = ""
    error: str | None = None
    # Set if HTTP delivered a complete response that the API's format does not allow.
    framing_error: str | None = None
    text: str = ""
    # Empty unless the answer is complete.
    usage: dict[str, int] = field(default_factory=dict)
    model: str = ""
    tools: list[dict[str, Any]] = field(default_factory=list)


@dataclass
class Fault:
    node: int
    action: str
    started_at: float
    ended_at: float = 0.0
    # The damaged file, or the block files that the process left.
    file_names: list[str] = field(default_factory=list)
    # When the next process was launched. It accepts requests from ended_at on.
    restarted_at: float = NEVER


@dataclass
class LinkFault:
    """Applies to the links between nodes and all others."""

    nodes: list[int]
    action: str
    started_at: float
    ended_at: float = NEVER


@dataclass
class Change:
    """One operator command."""

    node: int
    arguments: list[str]
    started_at: float
    ended_at: float
    # None if the change was confirmed.
    error: str | None
    # The template's new version.
    version: int | None = None
    # For a confirmed publication of a unique text: the nodes whose files then contained it.
    copy_nodes: list[int] | None = None
    exit_status: int = 0


@dataclass
class Observation:
    """What a node reported about the operator's changes, once it was as expected or its deadline had passed."""

    promise: str
    node: int
    delay_s: float
    expected: object
    actual: object


@dataclass
class Record:
    node_directories: list[Path]
    node_ids: list[str]
    node_ips: list[str]
    capture_path: Path
    is_stand_in: bool
    cache_budget_bytes: int
    neighbor_count: int = DEFAULT_NEIGHBOR_COUNT
    # None in a mesh without zones.
    zone_size: int | None = None
    published_texts: list[str] = field(default_factory=list)
    notice_texts: list[str] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    link_faults: list[LinkFault] = field(default_factory=list)
    # The start, the end and the template's text of each period between two edits.
    template_periods: list[tuple[float, float, str]] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    exited_nodes: list[int] = field(default_factory=list)
    # One value per process.
    cache_sizes_bytes: list[int] = field(default_factory=list)
    peak_rss_bytes: list[int] = field(default_factory=list)
    # One entry per process: its node, and the secrets that were in its memory.
    memory_secrets: list[tuple[int, list[str]]] = field(default_factory=list)
    # Its shared state is forged again and again, so its own answers may be wrong.
    dishonest_node: int | None = None
    revoked_node: int | None = None
    # When every member had the revocation.
    revoked_at: float = NEVER
    ended_at: float = 0.0
    # A real model's answer and prompt length, by `format_reference_key`.
    references: dict[str, tuple[str, int]] = field(default_factory=dict)

    def list_zone_nodes(self, node: int) -> range:
        """Return the nodes of node's zone, which are consecutive."""
        size = self.zone_size or len(self.node_ids)
        return range(node - node % size, node - node % size + size)

    def is_fully_linked(self) -> bool:
        return len(self.list_zone_nodes(0)) <= self.neighbor_count

    def get_min_neighbor_count(self) -> int:
        """In a large mesh, a node that is nobody's nearest is entitled only to a third of neighbor_count."""
        return len(self.list_zone_nodes(0)) - 1 if self.is_fully_linked() else math.ceil(self.neighbor_count / 3)

    def has_fault(self, node: int, actions: set[str], started_at: float, ended_at: float) -> bool:
        return any(
            fault.started_at <= ended_at and started_at <= fault.ended_at
            for fault in self.faults
            if fault.node == node and fault.action in actions
        )

    def has_reachable_member(self, node: int, partition: LinkFault, started_at: float, ended_at: float) -> bool:
        """Whether another member on node's side of partition kept its records, and ran from started_at to ended_at."""
        return any(
            (other in partition.nodes) == (node in partition.nodes)
            and not self.has_fault(other, STOPPING_ACTIONS | {"pause"}, started_at, ended_at)
            and not self.has_fault(other, ERASING_ACTIONS, partition.started_at - RECORD_SPREAD_LIMIT_S, ended_at)
            for other in range(len(self.node_ids))
            if other not in (node, self.revoked_node)
        )
