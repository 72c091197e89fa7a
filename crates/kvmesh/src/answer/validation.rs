//! Checks finished output against the client's schemas, and converts the arguments of calls.

use std::sync::Arc;

use kvmesh_engine::EngineError;
use kvmesh_schema::{ProcessQueue, SchemaError, SchemaProcess, reject_output};
use serde::de::IgnoredAny;

use super::tool_calls::{GeneratedCall, compact_arguments};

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
    /// Converts the arguments of `call` if they do not fit as they are.
    pub async fn find_call_violation(
        &self,
        call: &mut GeneratedCall,
    ) -> Result<Option<String>, EngineError> {
        let (rules, original) = (self.rules.clone(), call.clone());
        let job = move |process: &mut SchemaProcess| {
            let mut result = (original.arguments_json.clone(), None);
            // Several tools may have one name.
            for rule in (rules.tool_rules.iter()).filter(|rule| rule.name == original.name) {
                let mut json = original.arguments_json.clone();
                let violation = convert_result(rule.find_violation(process, &mut json))?;
                result = (json, violation);
                if result.1.is_none() {
                    break;
                }
            }
            Ok::<_, EngineError>(result)
        };
        let (json, violation) = self.queue.run_job(job).await?;
        call.arguments_json = json;
        Ok(violation)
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
        json: &mut String,
    ) -> Result<Option<String>, SchemaError> {
        match process.load_validator(&self.schema) {
            // Only a tool that is not strict can have an invalid schema.
            Err(SchemaError::Invalid(_)) => return Ok(None),
            result => result?,
        }
        let Some(violation) = process.find_violation(json)? else {
            return Ok(None);
        };
        let converted_json = process.convert_arguments(&self.schema, json)?;
        match converted_json.as_deref().and_then(compact_arguments) {
            Some(converted_json) => *json = converted_json,
            None => return Ok(Some(violation)),
        }
        process.find_violation(json)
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
