//! Admits a request's schemas by a trial compilation, so that the engine gets none past a limit.

use std::time::{Duration, Instant};

use kvmesh_engine::{OutputFormat, ToolSchema};
use kvmesh_schema::{
    INVALID_PREFIX_MESSAGE, SchemaError, SchemaProcess, check_node_count, count_values,
    format_grammar,
};
use serde_json::{Value, json};

use super::ApiError;
use super::tools::CallableTool;
use crate::answer::{AnswerRule, OutputRules, ToolRule};

const MAX_SCHEMA_VALUE_COUNT: usize = 4096;
const MAX_SCHEMA_BYTES: usize = 128 << 10;
/// The defaults repeat property names in each intersection.
const MAX_PREPARED_BYTES: usize = 4 * MAX_SCHEMA_BYTES;
/// For all tools together. Each has its own limit on CPU time.
const TOOL_TRIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// What the engine compiles, and what its output is validated against.
#[derive(Default)]
pub struct AdmittedSchemas {
    pub format: OutputFormat,
    pub tools: Vec<ToolSchema>,
    pub rules: OutputRules,
}

pub fn admit_schemas(
    process: &mut SchemaProcess,
    mut format: OutputFormat,
    tools: Vec<CallableTool>,
    answer_prefix: &str,
) -> Result<AdmittedSchemas, ApiError> {
    let mut budget = SchemaBudget::default();
    let answer_rule = match &mut format {
        OutputFormat::Text => AnswerRule::Text,
        OutputFormat::Json => AnswerRule::Json,
        OutputFormat::ToolCalls => AnswerRule::ToolCalls,
        OutputFormat::JsonSchema(schema) => {
            let original = schema.to_string();
            *schema = (budget.admit_schema(process, &original, true))
                .map_err(|error| error.into_engine_error("the answer's format"))?;
            AnswerRule::JsonSchema(original)
        }
    };
    // In this order, a large tool cannot use up the budget of strict or small ones.
    let mut indices = Vec::from_iter(0..tools.len());
    indices.sort_by_key(|&index| (!tools[index].is_strict, tools[index].parameters.len()));
    let (mut prepared_schemas, start_time) = (vec![None; tools.len()], Instant::now());
    for index in indices {
        if start_time.elapsed() > TOOL_TRIAL_TIMEOUT {
            return Err(ApiError::bad_request(format!(
                "tools: their schemas take more than {TOOL_TRIAL_TIMEOUT:?} to compile; send fewer or simpler ones"
            )));
        }
        let CallableTool {
            name,
            parameters,
            is_strict,
        } = &tools[index];
        prepared_schemas[index] = match budget.admit_schema(process, parameters, *is_strict) {
            Err(error) if *is_strict || matches!(error, SchemaError::Process(_)) => {
                return Err(error
                    .into_engine_error(&format!("parameters of the tool {name:?}"))
                    .into());
            }
            result => result.ok(),
        };
    }
    let convert_tool = |(tool, prepared_schema): (CallableTool, Option<Value>)| {
        let rule = ToolRule {
            name: tool.name.clone(),
            original_schema: tool.parameters,
            prepared_schema: prepared_schema.as_ref().map(Value::to_string),
        };
        let schema = ToolSchema {
            name: tool.name,
            parameters: prepared_schema.unwrap_or_else(|| json!({"type": "object"})),
            is_strict: tool.is_strict,
        };
        (schema, rule)
    };
    let (tools, tool_rules): (Vec<_>, _) = tools
        .into_iter()
        .zip(prepared_schemas)
        .map(convert_tool)
        .unzip();
    let accepts_prefix = compile_grammar(process, &format, &tools)
        .and_then(|()| process.start_answer(answer_prefix))
        .map_err(|error| error.into_engine_error("the format and all tools together"))?;
    if !accepts_prefix {
        return Err(ApiError::bad_request(INVALID_PREFIX_MESSAGE));
    }
    Ok(AdmittedSchemas {
        format,
        tools,
        rules: OutputRules {
            answer_rule,
            tool_rules,
        },
    })
}

fn compile_grammar(
    process: &mut SchemaProcess,
    format: &OutputFormat,
    tools: &[ToolSchema],
) -> Result<(), SchemaError> {
    process.compile_grammar(&format_grammar(format, tools)?)
}

/// The total size of a request's admitted schemas, which are compiled into one grammar.
#[derive(Clone, Copy, Default)]
struct SchemaBudget {
    byte_count: usize,
    value_count: usize,
    prepared_byte_count: usize,
    node_count: f64,
}

impl SchemaBudget {
    /// Returns `schema` as the engine must compile it. A refused schema is not charged.
    fn admit_schema(
        &mut self,
        process: &mut SchemaProcess,
        schema: &str,
        is_strict: bool,
    ) -> Result<Value, SchemaError> {
        let add_count = |total: &mut usize, count, max_count, unit| {
            *total += count;
            if *total > max_count {
                return Err(SchemaError::Invalid(format!(
                    "the request's schemas have {total} {unit}, but the limit is {max_count}"
                )));
            }
            Ok(())
        };
        let mut total = *self;
        add_count(
            &mut total.byte_count,
            schema.len(),
            MAX_SCHEMA_BYTES,
            "bytes",
        )?;
        add_count(
            &mut total.value_count,
            count_values(schema.as_bytes()),
            MAX_SCHEMA_VALUE_COUNT,
            "values",
        )?;
        let prepared = process.prepare_schema(schema)?;
        add_count(
            &mut total.prepared_byte_count,
            prepared.json.len(),
            MAX_PREPARED_BYTES,
            "bytes when expanded",
        )?;
        total.node_count += prepared.node_count;
        check_node_count(total.node_count)
            .map_err(|reason| SchemaError::Invalid(format!("the request {reason}")))?;
        let prepared: Value = serde_json::from_str(&prepared.json)
            .map_err(|error| SchemaError::Invalid(error.to_string()))?;
        compile_grammar(process, &OutputFormat::JsonSchema(prepared.clone()), &[])?;
        if is_strict {
            process.load_validator(schema)?;
        }
        *self = total;
        Ok(prepared)
    }
}
