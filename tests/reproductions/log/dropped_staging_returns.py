"""A staged text that a confirmed publication has dropped must stay dropped.

The operator's clock is a day ahead during `template publish --stage`, and correct for eleven later, sequential
publications. In the control, the clock is always correct.
"""

import time

from mesh_harness import run_script
from power_harness import Clock, Mesh

STAGED_WORD_COUNT = 300


def run_scenario(options):
    with Mesh(4, lambda index: {"lab.stand_in.prefill_tokens_per_s": 2000}) as mesh:
        office, clock = mesh.nodes[0], Clock(mesh, "operator")
        mesh.publish_template(office, "house", "First rules. " * 20)
        clock.set_realtime_offset(0 if options.control else 86400)
        arguments = [
            "template",
            "publish",
            mesh.write_text("dropped " * STAGED_WORD_COUNT),
            "--name",
            "house",
            "--stage",
        ]
        mesh.require_success(mesh.run_change(office, *arguments, binary=clock.binary))
        for index in range(11):
            mesh.publish_template(office, "house", f"Rules {index}. " * 20)
        time.sleep(3)
        [template] = mesh.require_success(mesh.run_command("template", "list", "--adoption", "--url", office.url))
        has_staged_edit = template["adoption"]["has_staged_edit"]
        return (
            has_staged_edit,
            f"the box has has_staged_edit {has_staged_edit}; the log has staged_size_bytes {template['staged_size_bytes']}",
        )


run_script(run_scenario)
