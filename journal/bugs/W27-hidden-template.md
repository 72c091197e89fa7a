# W27: A template with the base model's name was omitted

**Found** by a model, on a box whose `model.name` equalled a published name. The answer lacked the text, with status 200.

**Cause.** The list of models dropped such a template.

**Fix.** The template takes precedence, and an absent `model` still selects the base. A request for the base's name waits for the mesh only once the box knows such a template.

**Test.** `template_with_the_name_of_the_base_model_is_inserted`.
