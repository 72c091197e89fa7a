//! Matches a graph against `Network`, from the logits back to the tokens. Whatever does not match
//! makes the model unsupported.

use llama_cpp_sys_2 as sys;

use super::LoadError;
use super::files::TensorFiles;
use super::graph::{Graph, Node};
use crate::cache::{GROUP_CHANNELS, MAX_HEAD_SIZE};
use crate::math::compute_power;
use crate::matrix::{GROUP_COLUMNS, Matrix, TILE_ROWS};
use crate::model::{AttentionShape, Layer, Network, Projection};
use crate::rope::Rope;
use crate::rows::{Gate, RowOperation};
use crate::simd::LANE_COUNT;

/// The limit of the factors of attention scores, which keeps them above the masked score.
const MAX_ATTENTION_FACTOR: f32 = 16.0;

type Result<T> = std::result::Result<T, LoadError>;

fn require(node: Node, is_supported: bool) -> Result<()> {
    is_supported
        .then_some(())
        .ok_or_else(|| node.create_error())
}

/// Skips nodes that only reshape their source, or select the tokens that have logits.
fn get_source(node: Node, index: usize) -> Result<Node> {
    let source = node.find_source(index).ok_or_else(|| node.create_error())?;
    let selects_outputs = source.operation() == sys::GGML_OP_GET_ROWS
        && (source.find_source(0)).is_some_and(|rows| rows.operation() != sys::GGML_OP_NONE);
    match source.is_reshape() || selects_outputs {
        true => get_source(source, 0),
        false => Ok(source),
    }
}

pub struct Translator<'a> {
    graph: &'a Graph,
    files: &'a TensorFiles,
    /// By tensor name, in the order of their lines.
    matrices: Vec<(String, Matrix)>,
}

impl<'a> Translator<'a> {
    pub fn translate(
        graph: &'a Graph,
        files: &'a TensorFiles,
    ) -> Result<(Network, Vec<(String, Matrix)>)> {
        let mut translator = Self {
            graph,
            files,
            matrices: Vec::new(),
        };
        // Lays out the weights in the order in which a pass reads them.
        for node in graph
            .nodes()
            .filter(|node| node.operation() == sys::GGML_OP_MUL_MAT)
        {
            translator.translate_matrix(node)?;
        }
        let network = translator.translate_network()?;
        Ok((network, translator.matrices))
    }

    fn translate_network(&mut self) -> Result<Network> {
        let logits = self.graph.nodes().next_back().expect("a graph has nodes");
        let (output, input) = self.translate_projection(logits)?;
        let (output_norm, mut residual) = self.translate_operations(input, None)?;
        let (mut layers, mut shapes) = (Vec::new(), Vec::new());
        while self
            .graph
            .nodes()
            .filter(|node| node.operation() == sys::GGML_OP_FLASH_ATTN_EXT)
            .count()
            > layers.len()
        {
            let (layer, shape, input) = self.translate_layer(residual)?;
            layers.insert(0, layer);
            shapes.insert(0, shape);
            residual = input;
        }
        let (operations, lookup) = self.translate_operations(residual, None)?;
        require(
            lookup,
            lookup.operation() == sys::GGML_OP_GET_ROWS && !layers.is_empty(),
        )?;
        let embedding = Projection {
            matrix: self.translate_matrix(lookup)?,
            operations,
        };
        require(
            lookup,
            embedding.matrix.row_count == output.matrix.row_count,
        )?;
        Ok(Network {
            embedding,
            layers,
            shapes,
            output_norm,
            output,
        })
    }

    /// Also returns the layer's input.
    fn translate_layer(&mut self, output: Node<'a>) -> Result<(Layer, AttentionShape, Node<'a>)> {
        require(output, output.operation() == sys::GGML_OP_ADD)?;
        let middle = get_source(output, 1)?;
        let (down, gated) = self.translate_projection(get_source(output, 0)?)?;
        let gate = match (
            gated.operation(),
            gated.get_integer(0) as sys::ggml_glu_op,
            gated.get_integer(1),
        ) {
            (sys::GGML_OP_GLU, sys::GGML_GLU_OP_SWIGLU, 0) => Gate::Silu,
            (sys::GGML_OP_GLU, sys::GGML_GLU_OP_GEGLU, 0) => Gate::Gelu,
            _ => return Err(gated.create_error()),
        };
        let (gate_projection, gate_input) = self.translate_projection(get_source(gated, 0)?)?;
        let (up, up_input) = self.translate_projection(get_source(gated, 1)?)?;
        require(
            gated,
            gate_input == up_input
                && gate_projection.operations.is_empty()
                && up.operations.is_empty(),
        )?;
        let feed_forward_norm = self.translate_norm(up_input, middle)?;

        require(middle, middle.operation() == sys::GGML_OP_ADD)?;
        let input = get_source(middle, 1)?;
        let (attention_output, attention) = self.translate_projection(get_source(middle, 0)?)?;
        let (shape, rows) = self.translate_attention(attention)?;
        let (query, query_input) = self.translate_projection(rows[0])?;
        let (key, key_input) = self.translate_projection(rows[1])?;
        let (value, value_input) = self.translate_projection(rows[2])?;
        require(
            attention,
            query_input == key_input && query_input == value_input,
        )?;
        let layer = Layer {
            attention_norm: self.translate_norm(query_input, input)?,
            query,
            key,
            value,
            attention_output,
            feed_forward_norm,
            gate,
            gate_matrix: gate_projection.matrix,
            up_matrix: up.matrix,
            down,
        };
        Ok((layer, shape, input))
    }

    /// Also returns the queries and keys before RoPE, and the values.
    fn translate_attention(&self, node: Node<'a>) -> Result<(AttentionShape, [Node<'a>; 3])> {
        require(node, node.operation() == sys::GGML_OP_FLASH_ATTN_EXT)?;
        // ALiBi, a cap on the scores, and attention sinks.
        require(
            node,
            node.get_float(1) == 0.0 && node.get_float(2) == 0.0 && node.find_source(4).is_none(),
        )?;
        let [permuted_queries, key_cache, value_cache] = [
            get_source(node, 0)?,
            get_source(node, 1)?,
            get_source(node, 2)?,
        ];
        let ([head_size, _, head_count, _], [_, _, key_head_count, _]) =
            (permuted_queries.get_shape(), key_cache.get_shape());
        if !head_size.is_multiple_of(GROUP_CHANNELS) || head_size > MAX_HEAD_SIZE {
            return Err(LoadError::Unsupported(format!(
                "the head size {head_size} is not a multiple of {GROUP_CHANNELS} up to {MAX_HEAD_SIZE}"
            )));
        }
        require(
            node,
            permuted_queries.operation() == sys::GGML_OP_PERMUTE
                && value_cache.get_shape() == key_cache.get_shape(),
        )?;
        require(node, head_count.is_multiple_of(key_head_count))?;
        let find_written_rows = |cache: Node| {
            let write = (self.graph.nodes()).find(|node| {
                node.operation() == sys::GGML_OP_SET_ROWS && node.get_base() == cache.get_base()
            });
            get_source(write.ok_or_else(|| cache.create_error())?, 0)
        };
        let (mut queries, mut scale) = (get_source(permuted_queries, 0)?, node.get_float(0));
        if queries.operation() == sys::GGML_OP_SCALE && queries.get_float(1) == 0.0 {
            (queries, scale) = (get_source(queries, 0)?, scale * queries.get_float(0));
        }
        let (rope, queries) = self.translate_rope(queries)?;
        let (key_rope, keys) = self.translate_rope(find_written_rows(key_cache)?)?;
        require(
            node,
            rope == key_rope && scale.abs() <= MAX_ATTENTION_FACTOR,
        )?;
        let has_window = key_cache.get_base().get_shape()[1] < self.graph.cell_count;
        require(node, !has_window || self.graph.window > 0)?;
        let window = has_window.then_some(self.graph.window);
        let shape = AttentionShape {
            head_count,
            key_head_count,
            head_size,
            window,
            scale,
            rope,
        };
        Ok((shape, [queries, keys, find_written_rows(value_cache)?]))
    }

    fn translate_rope(&self, node: Node<'a>) -> Result<(Option<Rope>, Node<'a>)> {
        if node.operation() != sys::GGML_OP_ROPE {
            return Ok((None, node));
        }
        let (pair_count, mode) = (node.get_integer(1) as usize / 2, node.get_integer(2));
        let [base, frequency_scale, yarn_factor, magnitude] =
            [5, 6, 7, 8].map(|index| node.get_float(index));
        let is_neox = mode == sys::LLAMA_ROPE_TYPE_NEOX;
        require(
            node,
            (is_neox || mode == 0) && yarn_factor == 0.0 && node.get_integer(15) == 0,
        )?;
        require(
            node,
            pair_count > 0
                && pair_count.is_multiple_of(LANE_COUNT)
                && 2 * pair_count <= node.get_shape()[0],
        )?;
        require(
            node,
            base.is_normal() && base > 0.0 && magnitude.abs() <= MAX_ATTENTION_FACTOR,
        )?;
        let divisors = match node.find_source(2).map(Node::get_name) {
            None => vec![1.0; pair_count],
            Some(name) if name == "rope_freqs.weight" => self.files.read_floats(&name)?,
            // LongRoPE's factors depend on the context length.
            Some(_) => return Err(node.create_error()),
        };
        let frequencies = Vec::from_iter((0..pair_count).zip(divisors).map(|(pair, divisor)| {
            let frequency = compute_power(base.into(), -(pair as f64) / pair_count as f64);
            f64::from(frequency_scale) * frequency / f64::from(divisor)
        }));
        require(
            node,
            frequencies.len() == pair_count
                && frequencies
                    .iter()
                    .all(|frequency| (0.0..1e3).contains(frequency)),
        )?;
        Ok((
            Some(Rope {
                frequencies,
                magnitude,
                is_neox,
            }),
            get_source(node, 0)?,
        ))
    }

    /// Also returns the product's input.
    fn translate_projection(&mut self, node: Node<'a>) -> Result<(Projection, Node<'a>)> {
        let (operations, product) = self.translate_operations(node, None)?;
        require(product, product.operation() == sys::GGML_OP_MUL_MAT)?;
        let matrix = self.translate_matrix(product)?;
        Ok((Projection { matrix, operations }, get_source(product, 1)?))
    }

    fn translate_norm(&self, node: Node<'a>, residual: Node<'a>) -> Result<Vec<RowOperation>> {
        let (operations, input) = self.translate_operations(node, Some(residual))?;
        require(input, input == residual)?;
        Ok(operations)
    }

    /// Returns the longest chain of row operations that ends at `node` and starts no earlier than
    /// `first_input`, and its input.
    fn translate_operations(
        &self,
        mut node: Node<'a>,
        first_input: Option<Node>,
    ) -> Result<(Vec<RowOperation>, Node<'a>)> {
        let mut operations = Vec::new();
        while Some(node) != first_input {
            let length = node.get_shape()[0];
            let operation = match node.operation() {
                sys::GGML_OP_RMS_NORM if length.is_multiple_of(LANE_COUNT) => {
                    RowOperation::Normalize {
                        vector_count: length / LANE_COUNT,
                        epsilon: node.get_float(0),
                    }
                }
                sys::GGML_OP_SCALE if node.get_float(1) == 0.0 => {
                    RowOperation::Scale(node.get_float(0))
                }
                sys::GGML_OP_UNARY if node.get_integer(0) == sys::GGML_UNARY_OP_TANH as i32 => {
                    RowOperation::Tanh
                }
                sys::GGML_OP_MUL | sys::GGML_OP_ADD => {
                    let (operand, is_product) =
                        (get_source(node, 1)?, node.operation() == sys::GGML_OP_MUL);
                    if operand.operation() != sys::GGML_OP_NONE {
                        break;
                    }
                    let name = operand.get_name();
                    if is_product && name == "inp_scale_rows" && self.graph.architecture == "gemma3"
                    {
                        RowOperation::Scale((length as f32).sqrt())
                    } else {
                        require(
                            node,
                            operand.get_shape() == [length, 1, 1, 1]
                                && length.is_multiple_of(LANE_COUNT),
                        )?;
                        let values = self.files.read_floats(&name)?;
                        require(node, values.len() == length)?;
                        let vectors = values.as_chunks().0.to_vec();
                        if is_product {
                            RowOperation::Multiply(vectors)
                        } else {
                            RowOperation::Add(vectors)
                        }
                    }
                }
                _ => break,
            };
            operations.insert(0, operation);
            node = get_source(node, 0)?;
        }
        Ok((operations, node))
    }

    /// `node` multiplies with a matrix, or looks up its rows.
    fn translate_matrix(&mut self, node: Node) -> Result<Matrix> {
        let weights = get_source(node, 0)?;
        let (name, [column_count, row_count, rest @ ..]) =
            (weights.get_name(), weights.get_shape());
        if let Some((_, matrix)) = self.matrices.iter().find(|(other, _)| *other == name) {
            return Ok(matrix.clone());
        }
        require(
            node,
            weights.operation() == sys::GGML_OP_NONE
                && rest == [1, 1]
                && row_count > 0
                && column_count > 0,
        )?;
        let format = self.files.get_format(&name)?;
        let is_vocabulary = matches!(name.as_str(), "token_embd.weight" | "output.weight");
        require(
            node,
            column_count.is_multiple_of(GROUP_COLUMNS)
                && (is_vocabulary || row_count.is_multiple_of(TILE_ROWS)),
        )?;
        let first_line = (self.matrices.last())
            .map_or(0, |(_, last)| last.locate_tiles(0..last.count_tiles()).end);
        let matrix = Matrix {
            format,
            row_count,
            column_count,
            first_line,
        };
        self.matrices.push((name, matrix.clone()));
        Ok(matrix)
    }
}
