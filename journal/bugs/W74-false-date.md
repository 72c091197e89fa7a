# W74: The model was told that today is 26 July 2024

**Found by** a model, with granite-4.0-350m and a chat template that calls `strftime_now`. 12 of llama.cpp's 82 templates mention a date.

**Cause.** The date was pinned on purpose, so that the cache survives midnight.

| Option | Result |
| --- | --- |
| The real date | Llama 3 puts it before the system text, so every block's key would change at midnight, and every template would be computed and spread again daily. Boxes in a mesh without internet have no reliable clock, so they would disagree on keys and answers, and the date could still be false |
| The real date after the shared text | Keeps shared state, but discards all private state daily, and still trusts the clock |
| An undefined `strftime_now` | Llama 3.2 then uses its own fixed date, and templates that call it unconditionally fail to load |
| **The word `unknown`** | True, and the same on every box and day. A client that knows the date puts it into a message, as Home Assistant does |

**Fix.** `strftime_now` returns `unknown`. `date_string` is defined as that too, because Llama 3.1 has a fixed date without calling any function.
minijinja's `int` fails for a word, where Jinja2's returns 0, so it now follows Jinja2, and a template that computes with the date still loads.

A template's tokens must depend only on its text and the fingerprint, because boxes compare their signatures of its blocks. A model whose chat template names `strftime_now` or `date_string` therefore has a new fingerprint. Others keep theirs.

**Literal dates** stayed at first. Now the start renders two probes, looks for a date after "today", "today's date" or "current date", and replaces that literal in the template's source. Other dates, such as a knowledge cutoff, are true and stay. Only English labels are recognized.

**Tests.** `template_gets_no_date`, `literal_date_is_removed_only_if_it_is_called_today`.
