# W72: Four kinds of schema were misread

**Found by** a model, with granite-4.0-350m and the schemas that Home Assistant generates.

| Schema | The model wrote | The client got | Fix |
| --- | --- | --- | --- |
| `"properties": {}` | `{"brightness": 120}` | `{}` | Such an object is open |
| `"nullable": true` | `null` | An invented date | The grammar and the validator add null to the whole subschema, also beside `enum`, `$ref` and `oneOf` |
| `"format": "time"` | `07:30` | `07:30:00Z` | Formats are only validated, and a time needs neither seconds nor an offset |
| `oneOf` | A value that fits two branches | That value | It is a violation |

**Cause.** The validator had been made to agree with the grammar compiler, instead of with the client.

**Cost.** Accepting `07:30` departs from RFC 3339, but the model knows no offset, and Home Assistant cannot parse `00Z`. Overlapping branches of `oneOf` now fail.

**Tests.** `crates/kvmesh-schema/tests/validation.rs`, `one_of_needs_exactly_one_branch` and `value_outside_its_schema_reaches_the_validator_unchanged`.
