"""`ollama pull` and `ollama show` get the base model for every name, because their bodies also have an empty `model`."""

from client_harness import run_scenario

TEMPLATE_TEXT = "Quiet hours start at 22:00."


def check_lookups(building, is_control):
    box = building.start_mesh([{}, {}, {}])[0]
    building.publish_template("house", TEMPLATE_TEXT)
    # With these fields, the bodies are those of the `ollama` command 0.24.0.
    empty_model = {} if is_control else {"model": ""}
    pull_body = {**empty_model, "username": "", "password": ""}
    show_body = {**empty_model, "system": "", "template": "", "verbose": False, "options": None}
    violations = []
    for path, body in [("/api/pull", pull_body), ("/api/show", show_body)]:
        status, _ = box.send_request(path, {**body, "name": "llama3"})
        if status != 404:
            violations.append(f"{path} gives the unknown name llama3 status {status}")
    status, body = box.send_request("/api/show", {**show_body, "name": "house"})
    if body.get("system") != TEMPLATE_TEXT:
        violations.append(f"/api/show gives house status {status} and the system text {body.get('system')!r}")
    return "; ".join(violations) or None


run_scenario(check_lookups)
