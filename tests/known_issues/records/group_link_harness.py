"""Extends mesh_harness with a rate limit and random loss on the link between a group of nodes and all others."""

import heapq
import multiprocessing
import os
import random
import select
import signal
import time

import mesh_harness

MAX_QUEUE_BYTES = 32_000


class GroupShapingRelay(mesh_harness.Relay):
    def __init__(self, *arguments):
        self.link_parameters = multiprocessing.get_context("fork").RawArray("d", [0, 40, 0])
        super().__init__(*arguments)

    def shape_link(self, first_index, rate_mbps=40, loss=0):
        """Shape each direction between the nodes from first_index on and the nodes below it."""
        self.link_parameters[:] = [first_index, rate_mbps, loss]

    def forward_packets(self, parent_pid):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        address_indices = {(ip, self.mesh_port): index for index, ip in enumerate(self.ips)}
        deliveries, free_times = [], [0.0, 0.0]
        while os.getppid() == parent_pid:
            for endpoint in select.select(
                self.sockets, [], [], max(deliveries[0][0] - time.monotonic(), 0) if deliveries else 0.5
            )[0]:
                payload, address = endpoint.recvfrom(65535)
                source, destination, due_time = (
                    address_indices.get(address),
                    self.sockets.index(endpoint),
                    time.monotonic(),
                )
                first_index, rate_mbps, loss = self.link_parameters
                if source is None:
                    continue
                if (source < first_index) != (destination < first_index):
                    direction = int(source < first_index)
                    if (
                        free_times[direction] - due_time
                    ) * rate_mbps / 8e-6 > MAX_QUEUE_BYTES or random.random() < loss:
                        continue
                    due_time = free_times[direction] = (
                        max(free_times[direction], due_time) + len(payload) * 8e-6 / rate_mbps
                    )
                heapq.heappush(deliveries, (due_time + 0.002, source, destination, payload))
            while deliveries and deliveries[0][0] <= time.monotonic():
                _, source, destination, payload = heapq.heappop(deliveries)
                self.sockets[source].sendto(payload, (self.ips[destination], self.mesh_port))


mesh_harness.Relay = GroupShapingRelay
