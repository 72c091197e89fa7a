"""A withdrawal that follows a naming, and is confirmed, must end the name.

A program names and withdraws 110 texts on one box, without issued_unix_ms. The box then starts from an earlier
backup, during an outage. The program names a text, stops waiting after 12 s, and withdraws it. The network returns.
The control restores no backup.
"""

import contextlib
import http.client
import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from mesh_harness import Mesh, run_script

TRIAL_COUNT = 4


def send_command(node, path, body, timeout_s=120):
    with contextlib.closing(http.client.HTTPConnection(node.address, timeout=timeout_s)) as connection:
        connection.request(
            "POST", "/admin/named-templates" + path, json.dumps(body), {"Content-Type": "application/json"}
        )
        response = connection.getresponse()
        if response.status != 200:
            raise ValueError(f"status {response.status}: {response.read()}")
        return json.loads(response.read())["name"]


def run_scenario(options):
    with Mesh(5) as mesh, ThreadPoolExecutor(1) as pool:
        box = mesh.nodes[3]
        box.stop_process(signal.SIGTERM)
        backup_directory = shutil.copytree(box.data_directory, box.directory / "backup")
        box.start_process()
        for index in range(110):
            send_command(
                box, "/withdrawal", {"name": send_command(box, "", {"title": "notes", "text": f"Text {index}."})}
            )
        for index in range(TRIAL_COUNT):
            box.stop_process()
            if not options.control:
                shutil.rmtree(box.data_directory)
                shutil.copytree(backup_directory, box.data_directory)
            with mesh.relay.partition_nodes([box.index]):
                box.start_process()
                with contextlib.suppress(TimeoutError):
                    send_command(box, "", {"title": f"draft{index}", "text": "A draft."}, timeout_s=12)
                [name] = [name for name in box.list_models() if name.startswith(f"draft{index}:")]
                withdrawal = pool.submit(send_command, box, "/withdrawal", {"name": name})
                time.sleep(12)
            withdrawal.result()
            time.sleep(8)
            statuses = [node.send_chat(name)["status"] for node in mesh.nodes]
            print(f"the withdrawal got the status 200, and requests got {statuses}", flush=True)
            if 200 in statuses:
                return True, f"in trial {index + 1}, the earlier naming is in effect after its confirmed withdrawal"
        return False, f"the withdrawal won in all {TRIAL_COUNT} trials"


run_script(run_scenario)
