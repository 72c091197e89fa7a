"""Households whose Home Assistant sends tools, rooms and tool results, beside the morning peak.

The sizes are those of Home Assistant 2027.1 with granite's tokenizer. The shares of the devices are assumed.
"""

from bench.workloads.generator import PEAK_PROMPTS_PER_HOUR, Workload
from bench.workloads.records import Record

# By group of tools: its tokens, and the share of flats that have it. Only a satellite offers the timers.
PUBLIC_TOOLS = {
    "base": (1249, 1.0),
    "climate": (185, 0.5),
    "cover": (321, 0.3),
    "fan": (118, 0.2),
    "humidifier": (147, 0.05),
    "media": (1109, 0.6),
    "timer": (684, 0.8),
    "todo": (219, 0.6),
    "vacuum": (273, 0.2),
}
LIST_TOOL_TOKENS = 147
EDITED_INSTRUCTIONS_SHARE = 0.1
COMMANDS_PER_FLAT = 2
TOOL_RESULT_TOKENS = 75


def add_home(workload: Workload, name: str, groups: list[str], instructions: str = "instructions") -> list[Record]:
    """Return the `client` field of each of the home's two rooms, and of its app."""
    devices = workload.add_text(f"devices-{name}", workload.sample_length(216, 0.5, 40, 900))
    private_tools = [workload.add_text(f"todo__lists-{name}", LIST_TOOL_TOKENS)] if "todo" in groups else []
    return [
        {
            "paragraphs": [instructions, devices, room],
            "tools": sorted(
                [f"{group}__tools" for group in groups if (group, room) != ("timer", "app")] + private_tools
            ),
        }
        for room in ("kitchen", "bedroom", "app")
    ]


def build_households(seed: int, topology: str) -> Workload:
    """Each flat sends its very first commands during the peak, and answers each tool call with a result."""
    workload = Workload("households", seed, topology, flash_mb=1000)
    workload.add_traffic(PEAK_PROMPTS_PER_HOUR / 2)
    rng = workload.rng
    workload.add_text("instructions", 280)
    workload.add_text("control", 157)
    for room in ("kitchen", "bedroom", "app"):
        workload.add_text(room, 157, base="control", base_tokens=60)
    for group, (token_count, _) in PUBLIC_TOOLS.items():
        workload.add_text(f"{group}__tools", token_count)
    demonstration_homes = [("first", list(PUBLIC_TOOLS)), ("second", list(PUBLIC_TOOLS)), ("small", ["base"])]
    recordings = [client for name, groups in demonstration_homes for client in add_home(workload, name, groups)]
    workload.add_event("publish_client", -3000, node=0, name="voice", template="house", recordings=recordings)
    for node in range(workload.node_count):
        is_edited = rng.random() < EDITED_INSTRUCTIONS_SHARE
        instructions = workload.add_text(f"instructions-{node}", 290) if is_edited else "instructions"
        groups = [group for group, (_, share) in PUBLIC_TOOLS.items() if rng.random() < share]
        clients = add_home(workload, str(node), groups, instructions)
        for index, at_s in enumerate(sorted(rng.uniform(0, workload.duration_s) for _ in range(COMMANDS_PER_FLAT))):
            fields = {"client": rng.choice(clients), "conversation": f"command-{node}-{index}"}
            workload.add_prompt(at_s, node, ["house"], "later-command" if index else "first-command", **fields)
            # Its wait counts from this time, and so includes the command's.
            workload.add_prompt(at_s + 0.001, node, ["house"], "tool-result", **fields)
            workload.events[-1]["user_tokens"] = TOOL_RESULT_TOKENS
    return workload
