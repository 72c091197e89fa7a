# W78: A missed template with the base model's name was not awaited

**Found by** a model, on real processes of 0.7.0.

**How it showed.** A box with `model.name = "house"` missed the first publication of `house`, restarted, and answered at once without the template.

**Cause.** The name matched the base model, and the box knew no template that [hid](W27-hidden-template.md) it, so the request skipped the wait.

**Options.** Every request with a `model` could wait. Prompts without any template would then wait up to 60 s after a start without a quorum.
So only a configured `model.name` waits. A name that comes from the model's file does not, and `publish` refuses the name of the model on its own box.

**What remained.** The operator could publish under the file name of another box's different model. That box's response then has `is_template_current: false` until it has read the quorum.

**Test.** `request_for_the_configured_base_name_waits_for_a_missed_template`. It also shows that the answer which began without the template is discarded.

## The default name

**Found** by an independent test, `quorum/base_name_template_not_awaited`: the operator's box had a `model.name` of its own. A box that held such a template's entry without its text also answered without it.

**Options.** `publish` could refuse the name of its own model's file, but not those of other boxes' files. The full wait would delay prompts without a template by up to 60 s.

**Fix.** A request for the default name waits until 1.8 s after the first urgent read since the start, pause or outage began. If the box then has an entry of that name, the request waits as for any template.
That first wait takes no permit and runs no prefill, so requests that wait for templates exclude none for the base model.

**Cost.** One read before the prefill, once per event. A box whose read takes longer still answers without a template that it has missed, and says that it is not current.

**Tests.** `request_for_the_default_model_name_gets_a_missed_template` failed without the fix. `base_requests_wait_only_briefly_and_once_per_event` limits the cost.
