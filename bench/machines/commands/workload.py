"""Write a workload for a run on separate machines. Prompts before time 0 fill the caches in real time."""

import argparse
from pathlib import Path

from bench.workloads.generator import PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.records import format_records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--boxes", type=int, required=True, help="the number of boxes that receive prompts")
    parser.add_argument("--templates", type=int, default=200)
    parser.add_argument("--flash-mb", type=int, default=48)
    parser.add_argument("--duration-s", type=int, default=600)
    parser.add_argument("--prompts-per-hour", type=int, default=PEAK_PROMPTS_PER_HOUR)
    parser.add_argument("--warm-up-s", type=int, default=0)
    parser.add_argument("--warm-up-prompts-per-hour", type=int, default=15_000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    workload = Workload(
        "machines",
        args.seed,
        "flat",
        node_count=args.boxes,
        template_count=args.templates,
        flash_mb=args.flash_mb,
        duration_s=args.duration_s,
        history_per_node=0,
    )
    for _ in range(args.warm_up_s * args.warm_up_prompts_per_hour // 3600):
        workload.add_typical_prompt(workload.rng.uniform(-args.warm_up_s, 0))
    workload.add_traffic(args.prompts_per_hour)
    args.output_file.write_text(format_records(workload.iter_records()))
