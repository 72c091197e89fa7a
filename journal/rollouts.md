# Rollouts: waves, and the switch on a box

## The problem

A better model took about 100 hours of visits, and one setting 30. Mender and balena solve that with a server and the internet, and a building has neither.
Boxes have no clock, lose power at any moment, hold one model in memory, and may run without a service manager. [The files' distribution](rollout-distribution.md) is a separate decision.

## Decisions

Unless a row has a measurement, its options were compared on paper.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What an entry says | A change; the whole target | The whole target, and the previous one. A box that was off skips any number of rollouts, and the register's rules make a replayed entry harmless |
| Keys | One for both; one for the model and one for the settings | Two. With one, a setting waits a day behind a model, and never reaches a box that cannot load it |
| Who starts a wave | The operator's command; a coordinator; each box | Each box. The laptop may be off, and a coordinator needs an election. All derive one order from the rollout's ID, and time their turns on their own monotonic clocks |
| How outcomes travel | Polls of the first wave; a record from every box; records from the first wave and from failures | The last. A record reaches every member, so 600 successes would double the cost of the new fingerprints. Only the building view needs them, and it polls |
| The verifiers | The command computes the templates' anchors; the origin reports them | The origin. An anchor depends on the fingerprint, which depends on a box's state format, and each zone has its own members. Verifiers are ranked among all members, so their signatures stay valid as others switch |
| A wave's length | A constant; measured | Twice what a box of the first wave reports for loading and for computing the templates. No constant suits both a stand-in and a Pi |
| Silence | Blocks the waves; counts as success | Neither. Half of the first wave suffices, and a timeout replaces that half. But if the reports so far are failures, no timeout applies |
| Replacing the model | In the process; exit and rely on systemd; `exec` | `exec`. Every component holds the fingerprint and the tokenizer, and `exec` frees all memory and keeps the PID. The HTTP socket passes as standard input, so requests wait instead of being refused |
| The health check | In the new process; in its child | A child, before the parent loads anything. A file with 513 layers aborts llama.cpp, and a box that was started by hand would stay down. It costs a second load: 2.2 of 4.5 s for granite on this machine |
| A crash or power cut in the attempt | A failure; try again at the start; start the former model | The former model, and another attempt when idle, five in all. A building's power cut would otherwise pause the rollout. Only the environment of the `exec` requests an attempt, so a copy of the disk cannot |
| A model that crashes a later start | Count the starts; check every start in a child; check after an unfinished one | The last. A count cannot tell a crash from a power cut, and a check at every start doubles the outage after one. Without any, the box would never act on a rollback |
| A resident's choice | A list of locked keys; any key in the file | Any key in the file, so `config set` needs no further step. The package's file has `model.path`, so the model has a switch of its own |
| Privacy settings | Allow the safer value; allow none | None. The rollback of `sharing = false` would turn sharing on. The box checks the list, not only the command |
| A failure's scope | The rollout's ID; also the other kind's target; one joint attempt from the log | The second, with a joint attempt once each kind has had its turn. One from the log alone would bypass one kind's waves ([W555](bugs/W555-returning-box-keeps-a-withdrawn-model.md)) |
| Testing overlapping rollouts | Processes; a model of the rules; the product's code behind two traits | The last. A script takes a minute per history, and a model would share no bug with the product |
| A second `rollback` | Undoes the first, as for templates; repeats it | Repeats it. An unconfirmed command must be repeated, and would then restore the bad model |

A box switches only while it is current, so one that has missed a pause or a rollback does nothing. Others see its restart, so with sharing off it does not wait until it is idle.

## Measurements

`python3 -m bench audit rollout`: six processes on three busy cores, debug build, ext4 images, SmolLM2-135M and granite-4.0-350m, one request per box every 10 s, and all of the loopback's airtime.
Five boxes each get a fault in one phase: download or wait, drain, check, load, and first requests. The second run had a request every 5 s, and 43 tokens/s. Time until all six have the model:

| Move | Fault | First run | Second run |
| --- | --- | ---: | ---: |
| To granite, with 246 MB to distribute | Power loss | 139 s | 151 s |
| Back | Kill | 36 s | 115 s |
| To granite, whose file the boxes have kept | Kill | 43 s | 74 s |
| Back | Power loss | 42 s | 75 s |

All 153 and 381 answers were those of the model that they stated, and 12 of the latter used fetched state. No request failed outside a fault, and the longest took 3.4 and 11 s. All 40 restarts had the expected model.

A third run used a release build of 3629c297, with the fixes of L250 and P233, on two cores that an emulator and the mixed-mesh test shared. The four moves took 120, 66, 96 and 69 s.
All 182 answers were those of the model that they stated, 8 used fetched state, and the longest took 14.8 s. No request failed outside a fault, and all 20 restarts had the expected model.
On that build, the first 100 MB of granite's file stopped after one of four boxes had tried it, and all four kept answering. `unusable_model_stops_at_the_first_wave_and_leaves_its_boxes_working` passed with it too, with a tiny model whose context exceeds the memory.

After the fixes of L513 to L516, a debug build on four shared cores took 125, 43, 65 and 70 s. All 163 answers were right, no request failed outside a fault, the longest took 11.8 s, and all 20 restarts had the expected model.

Under systemd in a machine with 512 MB (`check_rollout` of `test-systemd.sh`), the kernel's out-of-memory killer ended the check, and the box kept answering. It then switched to another model with the same PID, and without a restart of the unit.

## Random histories

`rollout/histories/` runs the start, the driver, the waves, the commands' plans and the progress on 2 to about 12 boxes in memory. A history has 40 commands and faults, and then ends its faults and resumes paused rollouts up to three times.
Of 2,000 histories, 1,484 ended without a pause, and so had their final targets checked; the others have a target that a whole wave cannot run. CI runs 500.
It has one zone, no real files and no real store, and a box's reports arrive at once. The first run failed 84 of 2,000, with these causes besides two faulty checks:

- Read errors of a new model used up its five attempts. The box now verifies the files before it restarts.
- A box restarted while its state file was unreadable, and then had no model.
- A damaged model without a source blocked the settings that the next model needed.
- A missing link of the running model blocked every config rollout.
- A pause that only a failed box had saved was invisible. The building view now also uses its own box's.

With single fixes removed, 200 histories found L513, L514, L516, W555, P601 and a missing joint attempt. They missed H569, L250, P599 and P600, which have tests of their own.

## What failed

- `rollout status` first called a rollout finished while the last box loaded its model, because that box answers no poll then. Silent boxes now have a state of their own.
- The box that got the files from the operator had no download time to go by, so its timeout for the first wave was minutes while that wave needed 22. It now uses the estimate for the whole file.
- A model that loads and answers can still refuse every real prompt, as with `model.context_tokens=256`. The check now includes the longest published template, and the usual request of each client profile.
- With sharing off, a box first restarted at a fixed time, so that no packet depended on a request. That ended one of five long answers with a 503 (H232).
  A second fixed time for the mesh's return would have kept the box off the mesh for 15 minutes. It now finishes its answers, after a secret exponential delay whose mean is four load times.
  An answer that runs for t more seconds changes the likelihood of any restart time by at most e^(t / mean), once per rollout.
- A box that was never idle stopped accepting requests in the middle of a long answer, so a short prompt waited 39 s instead of interrupting it (P233). It now accepts connections until an instant without any.
- A read error at a start made a box fall back to its own model, which discarded its cache. Retrying for half a second only narrowed that ([L250](bugs/L250-read-error-ends-a-rolled-out-model.md)).
- A second `rollout config` silently resumed a paused one, because an entry has all settings. It is now refused.

## Limits

- The spacing between boxes rests on an estimate of eight packets per member and record. It makes the switch of 600 boxes take four hours, against a day or more for the files.
- The check proves that a model answers, not that it answers well.
- Failures pause only their own zone (P429), because only the operator's entries cross gateways, and a gateway of 0.8.0 would refuse anything else. Each zone's first wave tries a bad model, and keeps what it had. Any member can publish a false one, which pauses a wave of up to four boxes; `resume --pause-percent` overrides that.
- While a box runs its own model because the rolled-out one is unreadable, that model's blocks keep their part of the budget, and a `rollout config` waits.
- A named template that no longer fits is reported, and fails no rollout (P290). Otherwise one resident's text would veto a model, or a rollback.
