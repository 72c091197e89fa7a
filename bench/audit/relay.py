"""Carries the nodes' packets over impaired links, and writes each packet to a capture file.

With `lab.relay_port`, a node sends to that port of its peer's loopback address.
"""

import heapq
import multiprocessing
import random
import select
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO

# From linux/in.h. The socket module has it from Python 3.12 on.
IP_PKTINFO = 8
# The interface index, the local address, and the destination in the IP header.
PACKET_INFO = struct.Struct("i4s4s")
# The source, the destination and the length.
CAPTURE_HEADER = struct.Struct("<4s4sH")
BASE_LOSS = 0.02
DUPLICATE_SHARE = 0.01
CORRUPT_SHARE = 0.002
# This share of packets is late by up to MAX_EXTRA_DELAY_S, and so out of order.
LATE_SHARE = 0.01
MAX_EXTRA_DELAY_S = 0.05
MAX_QUEUE_DELAY_S = 0.2


def write_packet(capture: BinaryIO, source_ip: str, destination_ip: str, payload: bytes) -> None:
    capture.write(CAPTURE_HEADER.pack(socket.inet_aton(source_ip), socket.inet_aton(destination_ip), len(payload)))
    capture.write(payload)


def read_packets(capture: bytes) -> Iterator[tuple[str, str, bytes]]:
    """Yield the source IP address, the destination IP address and the payload of each packet."""
    offset = 0
    while offset < len(capture):
        source, destination, length = CAPTURE_HEADER.unpack_from(capture, offset)
        offset += CAPTURE_HEADER.size + length
        yield socket.inet_ntoa(source), socket.inet_ntoa(destination), capture[offset - length : offset]


class Relay:
    """One radio cell, which all nodes share. Runs in its own process, so that the audit's threads do not delay it."""

    def __init__(self, node_ips: list[str], node_port: int, link_mbps: float, capture_path: Path) -> None:
        self.node_indices = {ip: index for index, ip in enumerate(node_ips)}
        self.node_port, self.link_mbps, self.capture_path = node_port, link_mbps, capture_path
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        # The wildcard address also receives broadcasts. The device restricts it to loopback.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        self.socket.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.socket.bind(("", 0))
        self.port: int = self.socket.getsockname()[1]
        self.context = multiprocessing.get_context("fork")
        # By source and destination.
        self.losses = [self.context.RawArray("d", [BASE_LOSS] * len(node_ips)) for _ in node_ips]
        # Of the first node, by length.
        self.packet_counts_by_length = self.context.RawArray("q", 1 << 16)
        self.is_stopping = self.context.RawValue("b", False)
        self.rng, self.channel_free_at = random.Random(), 0.0
        # The arrival time, the source, the destination and the payload.
        self.deliveries: list[tuple[float, str, str, bytes]] = []

    def start_process(self, exit_stack: ExitStack) -> None:
        process = self.context.Process(target=self.forward_packets, daemon=True)
        process.start()
        exit_stack.callback(process.join)
        exit_stack.callback(setattr, self.is_stopping, "value", True)

    def set_loss(self, sources: list[int], destinations: list[int], loss: float) -> None:
        for source in sources:
            for destination in destinations:
                self.losses[source][destination] = loss

    def forward_packets(self) -> None:
        with self.capture_path.open("wb") as capture:
            while not self.is_stopping.value:
                timeout_s = self.deliveries[0][0] - time.monotonic() if self.deliveries else 0.1
                if select.select([self.socket], [], [], max(timeout_s, 0))[0]:
                    self.receive_packet(capture)
                while self.deliveries and self.deliveries[0][0] <= time.monotonic():
                    _, source_ip, destination_ip, payload = heapq.heappop(self.deliveries)
                    info = (socket.IPPROTO_IP, IP_PKTINFO, PACKET_INFO.pack(0, socket.inet_aton(source_ip), bytes(4)))
                    self.socket.sendmsg([payload], [info], 0, (destination_ip, self.node_port))

    def receive_packet(self, capture: BinaryIO) -> None:
        payload, ancillary_data, _, (source_ip, source_port) = self.socket.recvmsg(65535, 64)
        if source_ip not in self.node_indices or source_port != self.node_port:
            return
        destination_ip = socket.inet_ntoa(PACKET_INFO.unpack(ancillary_data[0][2])[2])
        write_packet(capture, source_ip, destination_ip, payload)
        self.packet_counts_by_length[len(payload)] += self.node_indices[source_ip] == 0
        rng, now = self.rng, time.monotonic()
        if destination_ip not in self.node_indices or self.channel_free_at > now + MAX_QUEUE_DELAY_S:
            return
        self.channel_free_at = max(self.channel_free_at, now) + len(payload) * 8 / (self.link_mbps * 1e6)
        if rng.random() < self.losses[self.node_indices[source_ip]][self.node_indices[destination_ip]]:
            return
        if payload and rng.random() < CORRUPT_SHARE:
            offset = rng.randrange(len(payload))
            payload = payload[:offset] + bytes([payload[offset] ^ 1 << rng.randrange(8)]) + payload[offset + 1 :]
        for _ in range(1 + (rng.random() < DUPLICATE_SHARE)):
            extra_delay_s = rng.uniform(0, MAX_EXTRA_DELAY_S) if rng.random() < LATE_SHARE else 0
            heapq.heappush(self.deliveries, (self.channel_free_at + extra_delay_s, source_ip, destination_ip, payload))
