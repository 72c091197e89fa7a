"""All boxes crash just after one has saved the blocks of another resident's named template. They enter no catalog.

With --control, they crash 10 s after the save.
"""

import time

from catalog_harness import (
    Box,
    create_text,
    log_message,
    map_parallel,
    require,
    require_within,
    run_scenario,
    trim_template,
    wait_until,
)

TIMEOUT_S = 150


def check_catalogs(mesh, is_control):
    author, *others, user = mesh.form_mesh(5)
    text = create_text("named", 600)
    model = mesh.name_template("recipes", text, author)
    require(user.send_prompt(model="stand-in")["status"] == 200, "the first prompt failed")
    require(user.send_prompt(model=model)["status"] == 200, "the prompt failed")
    require_within(lambda: mesh.derive_keys(trim_template(text)), 10, "a block is saved", 0.02)
    keys = mesh.derive_keys(trim_template(text))
    require_within(lambda: user.read_trace().saved_keys.issuperset(keys), 10, "the blocks are saved", 0.02)
    time.sleep(10 if is_control else 0)
    for box in reversed(mesh.boxes):
        box.stop_process()
    log_message(f"template files after the crash: {len(list(user.data_directory.glob('templates/*')))}")
    map_parallel(Box.start_process, mesh.boxes)
    require_within(lambda: user.read_trace().saved_keys.issuperset(keys), 30, "the blocks have survived")

    def is_listed():
        is_servable = user.read_trace().servable_times.keys() >= set(keys)
        return is_servable and user.count_listing_neighbors(keys) == len(others) + 1

    duration_s = wait_until(is_listed, TIMEOUT_S)
    if duration_s is not None:
        return False, f"the blocks were in all catalogs {duration_s} s after the restart"
    serving_count = sum(keys[-1] in box.read_trace().servable_times for box in mesh.boxes)
    return (
        True,
        f"after {TIMEOUT_S} s, {user} still withholds its saved blocks, which {serving_count} other boxes serve",
    )


run_scenario(check_catalogs)
