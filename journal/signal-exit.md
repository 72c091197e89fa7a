# Exit status 0 after a signal

**Problem.** SIGTERM during a request often gave SIGSEGV: `main` returned while the detached engine thread still
computed, and `exit` destroys llama.cpp's static objects. During loading, no handler was installed yet.

| Phase | Option | Verdict |
| --- | --- | --- |
| Serving | `_exit` after the flush | Not built. Every other program that uses the engine would keep the race |
| Serving | Join the thread when the engine is dropped | Chosen. A dropped prefill is cancelled, so the wait is one operation, such as a token |
| Loading | Handle the signal after loading | Not built. A slow card would delay the exit until the service manager sends SIGKILL |
| Loading | Cancel hashing, loading and the probe | Not built. It needs three mechanisms, and none ends a blocked read |
| Loading | `_exit(0)` in the handler (`signal-hook`) | Chosen. Nothing needs a flush before the node starts |

## Result

60 processes per version with SmolLM2 and two threads, in the test profile. Each got a request as soon as it served,
and SIGTERM or SIGINT 0.03 to 3.9 s after its start.

| Version | Status 0 during loading | Status 0 during the request | Slowest exit |
| --- | --- | --- | --- |
| 0.4.0 | 0 of 21 | 17 of 39; the others SIGSEGV | 0.07 s |
| With both changes | 20 of 20 | 40 of 40 | 0.12 s |

A signal between `exec` and the end of argument parsing still has its default effect.
