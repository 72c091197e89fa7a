"""Two recorded requests of one home, which differ only in their last line, publish that home's devices."""

import signal
import subprocess

from client_harness import BINARY, InvalidRun, create_tool, run_scenario, wait_until

PRIVATE_DEVICE = "Insulin fridge"
PRIVATE_TOOL = "scene__night_feed"
TOOLS = [
    create_tool("core__SwitchOn", "Switches a device on", {"label": {"type": "string"}}),
    create_tool(PRIVATE_TOOL, "Dims the nursery for the night feed", {}),
]


def create_system_text(last_line):
    return (
        f"You control a flat by voice.\nReply briefly.\n\nDevices:\n- {PRIVATE_DEVICE}\n- Nursery camera\n\n"
        f"Always use a tool to act.\n{last_line}"
    )


def check_publication(building, is_control):
    office_box, other_box = building.start_mesh([{}, {}])
    building.publish_template("house", "Quiet hours begin at ten.")
    output_directory = building.directory / "homes"
    recorder = subprocess.Popen(
        [BINARY, "client", "record", "--output-directory", output_directory],
        env=office_box.environment,
        stderr=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
    )
    try:
        recorder.stderr.readline()
        for minute in (5, 5 if is_control else 6):
            messages = [
                {"role": "system", "content": create_system_text(f"The time is 09:0{minute}.")},
                {"role": "user", "content": "Switch on the camera."},
            ]
            office_box.send_chat({"model": "house", "messages": messages, "tools": TOOLS, "max_tokens": 1})
        wait_until(lambda: len(list(output_directory.iterdir())) == 2, "both requests are saved")
    finally:
        recorder.send_signal(signal.SIGINT)
        recorder.wait()

    result = building.run_operator_command("client", "publish", "voice", output_directory, "--yes", check=False)
    print(f"client publish exited with {result.returncode}:\n{result.stderr}")
    if result.returncode:
        if "only one home" not in result.stderr:
            raise InvalidRun("client publish failed for another reason")
        return None
    wait_until(lambda: other_box.get_json("client", "list"), "the other box has the profile")
    public_text = other_box.run_command("client", "show", "voice").stdout
    leaked_parts = [part for part in (PRIVATE_DEVICE, PRIVATE_TOOL) if part in public_text]
    return leaked_parts and f"another box shows {leaked_parts}, which only one home sent"


run_scenario(check_publication)
