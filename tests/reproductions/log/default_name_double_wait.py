"""After a noticed outage, a request must wait at most 2 s.

The operator's box has a `model.name` of its own, and publishes a template under the other boxes' default model name.
One box is cut off until it notices the outage, and then gets a request for that name. The control uses another name.
"""

from mesh_harness import Mesh, run_script, wait_until

# The promised 2 s, and time for a cached prompt's three tokens on a loaded machine.
MAX_DURATION_S = 2.9


def run_scenario(options):
    with Mesh(5, lambda index: {"model.name": "other" if index == 0 else None}) as mesh:
        box = mesh.nodes[4]
        name = "house" if options.control else box.list_models()[0]
        mesh.publish_template(mesh.nodes[0], name, "The door code is 1111.")
        wait_until(lambda: box.send_chat(name)["version"] == 1, "the box has version 1")
        with mesh.relay.partition_nodes([box.index]):
            # A request without a model name neither waits nor starts a read.
            wait_until(
                lambda: not box.send_chat("")["final_event"]["kvmesh"]["is_template_current"],
                "the box notices the outage",
                interval_s=1,
            )
            exchanges = [box.send_chat(name) for _ in range(2)]
        if any(exchange["version"] != 1 for exchange in exchanges):
            raise ValueError(f"an answer lacks version 1: {exchanges}")
        durations_s = [round(exchange["end"] - exchange["start"], 2) for exchange in exchanges]
        return max(durations_s) > MAX_DURATION_S, f"the requests took {durations_s} s"


run_script(run_scenario)
