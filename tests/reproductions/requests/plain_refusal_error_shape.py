"""A plain request from outside http.plain_networks gets OpenAI's error shape under /api/."""

import http.client
import json
import os
import subprocess
import sys

from client_harness import InvalidRun, run_scenario

BOX_IP, CLIENT_IP, API_KEY = "192.0.2.1", "192.0.2.2", "0123456789abcdef0123"


def check_refusal(building, is_control):
    for arguments in (
        ["link", "set", "lo", "up"],
        ["addr", "add", BOX_IP, "dev", "lo"],
        ["addr", "add", CLIENT_IP, "dev", "lo"],
    ):
        subprocess.run(["ip", *arguments], check=True)
    building.create_box(
        {
            "http.listen_address": "0.0.0.0:11435",
            "http.api_key": API_KEY,
            "http.plain_networks": ["192.0.2.0/24" if is_control else "198.51.100.0/24"],
        }
    ).start_process()
    connection = http.client.HTTPConnection(BOX_IP, 11435, source_address=(CLIENT_IP, 0), timeout=30)
    # The control gets its 403 for an unlisted Host instead.
    headers = {"Authorization": f"Bearer {API_KEY}", **({"Host": "unlisted.example"} if is_control else {})}
    connection.request("POST", "/api/chat", json.dumps({"messages": [{"role": "user", "content": "Hi"}]}), headers)
    response = connection.getresponse()
    body = json.load(response)
    print(response.status, body)
    if response.status != 403:
        raise InvalidRun(f"the status is {response.status} instead of 403")
    return None if isinstance(body["error"], str) else "error is an object under /api/, instead of a string"


if "KVMESH_CASE_NAMESPACE" not in os.environ:
    os.environ["KVMESH_CASE_NAMESPACE"] = "1"
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        print("INVALID: cannot create a network namespace")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
run_scenario(check_refusal)
