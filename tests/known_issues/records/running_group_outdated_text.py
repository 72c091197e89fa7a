"""O6 (variant of W50 and W52): a minute after an edit, a connected box must insert it or answer 503.

Nine boxes, a write quorum, confirm long edits while --group-size running boxes are behind a slow link. Each of those gets a request
every 10 s, from 65 s after the last confirmation. With --control, the link is fast.
"""

import random
import time

import group_link_harness  # noqa: F401
from mesh_harness import Mesh, generate_text, run_parallel, run_script, wait_until

HOLDER_COUNT = 9


def run_scenario(options):
    with Mesh(HOLDER_COUNT + options.group_size, lambda index: {"lab.stand_in.prefill_tokens_per_s": 20000}) as mesh:
        office, group, names = (
            mesh.nodes[0],
            mesh.nodes[HOLDER_COUNT:],
            [f"house{index}" for index in range(options.template_count)],
        )
        for name in names:
            mesh.publish_template(office, name, "Quiet hours start at 22:00.")
        wait_until(lambda: all(set(names) <= set(node.list_models()) for node in group), "the group has version 1")
        time.sleep(62)
        mesh.relay.shape_link(
            HOLDER_COUNT, 40 if options.control else options.rate_mbps, 0 if options.control else options.loss
        )
        for name in names:
            mesh.publish_template(office, name, generate_text(random.Random(name), 7500))
        edit_time = time.time()

        def send_delayed_chat(request):
            node, name, delay_s = request
            time.sleep(delay_s)
            return node.send_chat(name) | {
                "problems": [problem["code"] for problem in node.get_json("/status", 30)["problems"]]
            }

        exchanges = run_parallel(
            send_delayed_chat,
            [(node, name, delay_s) for node in group for name in names for delay_s in (65, 75, 85, 95)],
        )
        if any(exchange["status"] == 0 for exchange in exchanges):
            raise RuntimeError("a request has a transport_error")
        for node in group:
            print(
                f"box {node.index}:",
                *(
                    f"{item['start'] - edit_time:.0f}-{item['end'] - edit_time:.0f}s:{item['status']}/v{item['version']}"
                    for item in exchanges
                    if item["node"] == node.index
                ),
            )
        outdated_exchanges = [
            exchange for exchange in exchanges if exchange["version"] == 1 and "isolated" not in exchange["problems"]
        ]
        print("problems:", {code for exchange in outdated_exchanges for code in exchange["problems"]})
        return (
            bool(outdated_exchanges),
            f"{len(outdated_exchanges)} of {len(exchanges)} answers have the replaced text, on boxes that are not isolated",
        )


run_script(run_scenario, group_size=6, rate_mbps=0.03, loss=0.0, template_count=2)
