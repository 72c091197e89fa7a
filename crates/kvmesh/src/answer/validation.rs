//! Checks finished output against the client's schemas. A grammar enforces at most types, keys and
//! string constants, and none constrains a call without tags.

use std::sync::Arc;

use kvmesh_engine::EngineError;
use kvmesh_schema::{ProcessQueue, SchemaError, SchemaProcess, reject_output};
use serde::de::IgnoredAny;

use super::GeneratedCall;

#[derive(Default)]
pub struct OutputRules {
    pub answer_rule: AnswerRule,
    pub tool_rules: Vec<ToolRule>,
}

/// What an answer without calls must be.
#[derive(Default)]
pub enum AnswerRule {
    #[default]
    Text,
    Json,
    JsonSchema(String),
    ToolCalls,
}

/// Schemas are JSON text, which takes a fraction of the memory of parsed values.
pub struct ToolRule {
    pub name: String,
    pub schema: String,
}

pub struct OutputValidator {
    pub queue: ProcessQueue,
    pub rules: Arc<OutputRules>,
    /// The client's start of the answer, and then the generated text.
    pub answer_text: String,
}

impl OutputValidator {
    pub async fn find_call_violation(
        &self,
        call: &GeneratedCall,
    ) -> Result<Option<String>, EngineError> {
        let (rules, name, json) = (
            self.rules.clone(),
            call.name.clone(),
            call.arguments_json.clone(),
        );
        let job = move |process: &mut SchemaProcess| {
            let mut violation = None;
            // Several tools may have one name.
            for rule in rules.tool_rules.iter().filter(|rule| rule.name == name) {
                violation = convert_result(rule.find_violation(process, &json))?;
                if violation.is_none() {
                    break;
                }
            }
            Ok(violation)
        };
        self.queue.run_job(job).await
    }

    /// For an answer without calls that the model has ended.
    pub async fn check_answer(&self) -> Result<(), EngineError> {
        let violation = match &self.rules.answer_rule {
            AnswerRule::Text => None,
            AnswerRule::ToolCalls => Some("it has no valid tool call".to_owned()),
            AnswerRule::Json => (serde_json::from_str::<IgnoredAny>(&self.answer_text).err())
                .map(|error| error.to_string()),
            AnswerRule::JsonSchema(schema) => {
                let (schema, json) = (schema.clone(), self.answer_text.clone());
                let job = move |process: &mut SchemaProcess| {
                    process.load_validator(&schema)?;
                    process.find_violation(&json)
                };
                convert_result(self.queue.run_job(job).await)?
            }
        };
        violation.map_or(Ok(()), |violation| Err(reject_output("answer", &violation)))
    }
}

impl ToolRule {
    fn find_violation(
        &self,
        process: &mut SchemaProcess,
        json: &str,
    ) -> Result<Option<String>, SchemaError> {
        match process.load_validator(&self.schema) {
            // Only a tool that is not strict can have an invalid schema.
            Err(SchemaError::Invalid(_)) => Ok(None),
            result => result.and_then(|()| process.find_violation(json)),
        }
    }
}

/// Output that cannot be validated counts as invalid.
fn convert_result(
    result: Result<Option<String>, SchemaError>,
) -> Result<Option<String>, EngineError> {
    result.or_else(
        |error| match error.into_engine_error("it cannot be validated") {
            EngineError::InvalidRequest(message) => Ok(Some(message)),
            error => Err(error),
        },
    )
}
