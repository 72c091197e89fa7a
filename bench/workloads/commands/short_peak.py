"""Print a peak workload for 100 boxes and 120 s, short enough to time two commits alternately."""

from bench.workloads.generator import Workload
from bench.workloads.records import format_records

NODE_COUNT = 100
PROMPTS_PER_HOUR = 2_250


def main() -> None:
    workload = Workload("short-peak", 11, "building", node_count=NODE_COUNT, duration_s=120, history_per_node=16)
    workload.add_traffic(PROMPTS_PER_HOUR)
    print(format_records(workload.iter_records()), end="")
