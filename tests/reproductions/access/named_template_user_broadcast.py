"""Every box learns which flat has selected another resident's named template, although the page says otherwise."""

import re
import time

from privacy_harness import InvalidRun, create_text, run_scenario, wait_until


def check_disclosure(building, is_control):
    # With sharing off, the observer neither supplies, verifies nor counts any template.
    _, author, user, *_, observer = building.start_mesh([{}] * 6 + [{"mesh.sharing": False}])
    text = "You help someone who is planning a divorce. " + create_text("advice", 700)
    if is_control:
        building.publish_template("divorce-advice", text)
        name = "divorce-advice"
    else:
        name = author.send_request("/admin/named-templates", {"title": "divorce-advice", "text": text})[1]["name"]
    wait_until(
        lambda: name in [model["id"] for model in user.send_request("/v1/models")[1]["data"]], "the name is listed"
    )
    time.sleep(5)

    # The page sends this request when its resident merely selects the template.
    status, body = user.send_request(
        "/api/chat",
        {"model": name, "messages": [{"role": "user", "content": ""}], "stream": False, "options": {"num_predict": 0}},
    )
    if status != 200:
        raise InvalidRun(f"status {status}: {body}")
    time.sleep(30)
    user_status = user.send_request("/status")[1]
    print("marked texts on the user's page:", user_status["marked_texts"], "hidden:", user_status["hidden_text_count"])
    rows = re.findall(r'^\s*\[["`](.*?)["`], "(.*)"\],$', user.session.get(user.url + "/box.js").text, re.MULTILINE)
    print("the page says:", [row for row in rows if "you select" in row[0]])

    # A stop writes the records. An advertisement has the template's ID, its anchor, no base, use_count and Some(sponsor).
    observer.stop_process()
    user.stop_process()
    content = b"".join(path.read_bytes() for path in (observer.data_directory / "records").iterdir())
    # A file in templates/ is named by the ID, which any box can derive from the public text.
    template_ids = [
        bytes.fromhex(path.name)
        for path in (user.data_directory / "templates").iterdir()
        if is_control or text.encode() in path.read_bytes()
    ]
    if not template_ids:
        raise InvalidRun("the user has no file of the template")
    user_id = bytes.fromhex(user_status["membership"]["id"])
    is_named = any(
        re.search(re.escape(template_id) + b".{8,32}\x01" + re.escape(user_id), content, re.DOTALL)
        for template_id in template_ids
    )
    is_disclosed = any(recipients == "Every box" and re.search("select|named", row) for row, recipients in rows)
    if is_named and not is_disclosed:
        return f"the uninvolved {observer.name} stores a record that names {user.name} as the only user of {name}"


run_scenario(check_disclosure)
