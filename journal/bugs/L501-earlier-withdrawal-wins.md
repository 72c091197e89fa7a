# L501: an earlier, interrupted withdrawal removed a name that was confirmed after it

**Found** by an independent test, `log/earlier_withdrawal_wins`, with an outage of 5.6 s.

**Cause.** Each command read the quorum before it took its lock. The reads could end in either order, and the last entry supersedes the others.

**Fix.** A command takes a fair lock of its name before its read, and holds it until it has signed. So does the repetition of a command that was outranked. The confirmation holds no lock.

**Cost.** During an outage, each waiting command for the same name adds its read of up to 10 s. Other names do not wait.

**Tests.** `later_command_for_a_name_wins_whichever_read_ends_first`.
