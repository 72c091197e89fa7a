# P311: `client record` failed when a rollout restarted the box

**Cause.** The recording and the owner's token exist only in the box's process, and the command treated every error as final. Any restart had that effect.

**Fix.** After an error, the command reads the endpoint file again. If the token is new, it starts a recording for the remaining time, and says so. It fails after 60 s without a response, and at once if another recording has replaced it.
A request that reaches the new process within the 0.2 s before that is not recorded, so the message asks to repeat it.

**Rejected.** Saving the recording's state on flash would record without a running command. Deferring the switch would let a recording stall a wave for an hour.

**Tests.** `recording_continues_after_a_restart_of_the_box` and `client_recording_continues_after_a_switch`.
