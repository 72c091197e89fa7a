# W78: A missed template with the base model's name was not awaited

**Found by** a model, on real processes of 0.7.0.

**How it showed.** A box with `model.name = "house"` missed the first publication of `house`, restarted, and answered at once without the template.

**Cause.** The name matched the base model, and the box knew no template that [hid](W27-hidden-template.md) it, so the request skipped the wait.

**Options.** Every request with a `model` could wait. Prompts without any template would then wait up to 60 s after a start without a quorum.
So only a configured `model.name` waits. A name that comes from the model's file does not, and `publish` refuses the name of the model on its own box.

**What remains.** The operator can publish under the file name of another box's different model. That box's response then has `is_template_current: false` until it has read the quorum.

**Test.** `request_for_the_configured_base_name_waits_for_a_missed_template`. It also shows that the answer which began without the template is discarded.
