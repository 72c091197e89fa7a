"""A text of `template share` is not marked if the request selects a published template as its model."""

from client_harness import InvalidRun, run_scenario, wait_until

SHARED_TEXT = "".join(f"Recipe step {index}: stir the pot slowly and taste it again.\n" for index in range(60))


def check_marking(building, is_control):
    box = building.start_mesh([{}, {}, {}])[1]
    building.publish_template("house", "Quiet hours begin at ten.")
    (box.directory / "recipes.txt").write_text(SHARED_TEXT)
    print(box.run_command("template", "share", "recipes.txt", "--yes").stdout.strip())
    messages = [
        {"role": "system", "content": SHARED_TEXT + "The cook is left-handed."},
        {"role": "user", "content": "Hi"},
    ]
    status, body = box.send_chat({"model": None if is_control else "house", "messages": messages, "max_tokens": 4})
    if status != 200:
        raise InvalidRun(f"status {status}: {body}")
    try:
        wait_until(
            lambda: any(SHARED_TEXT[:1000] in text for text in box.get_json("status")["marked_texts"]),
            "the text is marked",
            timeout_s=20,
        )
    except InvalidRun:
        node_status = box.get_json("status")["node"]
        return (
            f"the system message starts with the shared text, but nothing is marked; the box has "
            f"{node_status['shared_block_count']} shared and {node_status['private_block_count']} private blocks"
        )
    return None


run_scenario(check_marking)
