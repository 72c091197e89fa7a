"""A client that /admin/building refuses with 403 gets the same view from /admin/mesh/command."""

import json
import time

from privacy_harness import InvalidRun, run_scenario

API_KEY = "0123456789abcdef0123"
VIEW_STATUS_VARIANT = 11


def check_authorization(building, is_control):
    *_, resident = building.start_mesh([{}, {}, {"http.api_key": API_KEY}])
    headers = {"Authorization": f"Bearer {API_KEY}"}
    status, body = resident.send_request("/admin/building", headers=headers)
    print("/admin/building:", status, body)
    if status != 403:
        raise InvalidRun(f"/admin/building gives the API key status {status}")
    # Request::ViewStatus, without an operator's token, and with a BoxFilter whose fields are all absent.
    for field_count in range(4, 10):
        query = bytes(1 + field_count)
        message = {"message_hex": (bytes([VIEW_STATUS_VARIANT, len(query)]) + query).hex()}
        for _ in range(2):
            status, body = resident.send_request("/admin/mesh/command", message, {} if is_control else headers)
            content = bytes.fromhex(body["message_hex"]) if status == 200 else b""
            if b'"boxes"' not in content:
                break
            time.sleep(3)
        else:
            view, _ = json.JSONDecoder().raw_decode(content[content.index(b'{"') :].decode(errors="replace"))
            reports = {entry["label"]: entry["report"] and entry["report"]["uptime_s"] for entry in view["boxes"]}
            print("the view's fields:", list(view))
            return f"with only the API key, the client reads the building view; uptime_s by label: {reports}"


run_scenario(check_authorization)
