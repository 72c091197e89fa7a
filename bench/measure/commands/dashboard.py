"""Measure the building view in Chromium against a mesh that `kvmesh-lab up` runs.

Prints the time until the view is complete, and the traffic before, while and after it is open.
"""

import argparse
import json
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

from bench.harness.lab_mesh import parse_metrics

FILL_TIMEOUT_MS = 600_000
# Longer than the box keeps polling after the last view.
CLOSE_DELAY_S = 20


def sum_control_traffic(urls: list[str]) -> tuple[float, float]:
    """Return the control packets and bytes that all boxes have sent."""
    metrics = [parse_metrics(urllib.request.urlopen(f"{url}/metrics").read().decode()) for url in urls]
    packet_count, byte_count = (
        sum(values[f"control_sent_{unit}_total"] for values in metrics) for unit in ("packets", "bytes")
    )
    return packet_count, byte_count


def measure_phase(name: str, urls: list[str], response_sizes: list[int], run_phase: Callable[[], object]) -> None:
    packets_before, bytes_before = sum_control_traffic(urls)
    response_sizes.clear()
    start_time = time.monotonic()
    run_phase()
    duration_s = time.monotonic() - start_time
    browser_bytes = sum(response_sizes)
    packets_after, bytes_after = sum_control_traffic(urls)
    print(
        f"{name}: {duration_s:.1f} s, mesh {(packets_after - packets_before) / duration_s:.1f} packets/s and "
        f"{(bytes_after - bytes_before) / duration_s / 1e3:.1f} KB/s, "
        f"browser {browser_bytes / duration_s / 1e3:.1f} KB/s",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="the cluster.json of `kvmesh-lab up`")
    parser.add_argument("--node", type=int, default=0, help="the index of the viewing box")
    parser.add_argument("--phase-s", type=float, default=200, help="the duration of each steady phase")
    parser.add_argument("--screenshot", type=Path, help="a PNG file for the complete view")
    options = parser.parse_args()
    cluster = json.loads(options.cluster_file.read_text())
    urls = [node["url"] for node in cluster["nodes"]]
    program = cluster["nodes"][options.node]["command"][0]
    command = [program, "dashboard", "--url", urls[options.node], "--operator-key", cluster["operator_key"]]
    response_sizes: list[int] = []
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.on("response", lambda response: response_sizes.append(int(response.headers.get("content-length", 0))))

        def fill_view() -> None:
            start_time = time.monotonic()
            page.goto(subprocess.check_output(command, text=True).strip())
            page.wait_for_selector("#boxes td")
            print(f"first rows after {time.monotonic() - start_time:.2f} s")
            expect(page.locator("#building-note")).to_contain_text("Every box", timeout=FILL_TIMEOUT_MS)

        measure_phase("before", urls, response_sizes, lambda: time.sleep(options.phase_s))
        measure_phase("filling", urls, response_sizes, fill_view)
        measure_phase("open", urls, response_sizes, lambda: page.wait_for_timeout(options.phase_s * 1000))
        print("totals:", page.inner_text("#building-totals").split("\n"))
        if options.screenshot:
            page.screenshot(path=options.screenshot, full_page=True)
        page.close()
    time.sleep(CLOSE_DELAY_S)
    measure_phase("closed", urls, response_sizes, lambda: time.sleep(options.phase_s))
