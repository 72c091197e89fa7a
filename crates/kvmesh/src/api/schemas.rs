//! Admits a request's schemas, so that the engine gets none that is invalid or past a limit.

use std::time::{Duration, Instant};

use kvmesh_engine::{OutputFormat, ToolSchema};
use kvmesh_schema::{SchemaError, SchemaProcess, count_values};
use serde_json::Value;

use super::ApiError;
use super::tools::CallableTool;
use crate::answer::{AnswerRule, OutputRules, ToolRule};

const MAX_SCHEMA_VALUE_COUNT: usize = 4096;
const MAX_SCHEMA_BYTES: usize = 128 << 10;
/// For all strict tools together. Each has its own limit on CPU time.
const TOOL_TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// What guides the model, and what its output is validated against.
#[derive(Default)]
pub struct AdmittedSchemas {
    pub format: OutputFormat,
    pub tools: Vec<ToolSchema>,
    pub rules: OutputRules,
}

pub fn admit_schemas(
    process: &mut SchemaProcess,
    format: OutputFormat,
    tools: Vec<CallableTool>,
    answer_prefix: &str,
) -> Result<AdmittedSchemas, ApiError> {
    let mut budget = SchemaBudget::default();
    let answer_rule = match &format {
        OutputFormat::Text => AnswerRule::Text,
        OutputFormat::Json => AnswerRule::Json,
        OutputFormat::ToolCalls => AnswerRule::ToolCalls,
        OutputFormat::JsonSchema(schema) => {
            let schema = schema.to_string();
            budget
                .charge_schema(&schema)
                .and_then(|()| process.load_validator(&schema))
                .map_err(|error| error.into_engine_error("the answer's format"))?;
            AnswerRule::JsonSchema(schema)
        }
    };
    let start_time = Instant::now();
    for tool in tools.iter().filter(|tool| tool.is_strict) {
        if start_time.elapsed() > TOOL_TRIAL_TIMEOUT {
            return Err(ApiError::bad_request(format!(
                "tools: their schemas take more than {TOOL_TRIAL_TIMEOUT:?} to compile; send fewer or simpler ones"
            )));
        }
        let subject = format!("parameters of the tool {:?}", tool.name);
        budget
            .charge_schema(&tool.parameters)
            .and_then(|()| process.load_validator(&tool.parameters))
            .map_err(|error| error.into_engine_error(&subject))?;
    }
    let convert_tool = |tool: CallableTool| {
        // Only the drafts and the repetition detector read the parsed schema.
        let is_admitted = tool.is_strict || budget.charge_schema(&tool.parameters).is_ok();
        let parameters = is_admitted.then(|| tool.parameters.parse::<Value>().ok());
        let schema = ToolSchema {
            name: tool.name.clone(),
            parameters: parameters.flatten().unwrap_or_default(),
            is_strict: tool.is_strict,
            is_named: tool.is_named,
        };
        let rule = ToolRule {
            name: tool.name,
            schema: tool.parameters,
        };
        (schema, rule)
    };
    let (tools, tool_rules): (Vec<_>, _) = tools.into_iter().map(convert_tool).unzip();
    // A streamed request gets a 400 for an invalid prefix only before its submission.
    process.check_prefix(&format, &tools, answer_prefix)?;
    Ok(AdmittedSchemas {
        format,
        tools,
        rules: OutputRules {
            answer_rule,
            tool_rules,
        },
    })
}

/// The total size of the schemas that the engine keeps for a request.
#[derive(Default)]
struct SchemaBudget {
    byte_count: usize,
    value_count: usize,
}

impl SchemaBudget {
    /// A refused schema is not charged.
    fn charge_schema(&mut self, schema: &str) -> Result<(), SchemaError> {
        let total = Self {
            byte_count: self.byte_count + schema.len(),
            value_count: self.value_count + count_values(schema.as_bytes()),
        };
        for (count, max_count, unit) in [
            (total.byte_count, MAX_SCHEMA_BYTES, "bytes"),
            (total.value_count, MAX_SCHEMA_VALUE_COUNT, "values"),
        ] {
            if count > max_count {
                return Err(SchemaError::Invalid(format!(
                    "the request's schemas have {count} {unit}, but the limit is {max_count}"
                )));
            }
        }
        *self = total;
        Ok(())
    }
}
