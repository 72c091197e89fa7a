//! Reads and writes a calibration file of version 2.

use std::array::from_fn;

use bytemuck::cast_slice;
use bytes::Bytes;

use super::entropy::{FREQUENCY_SUM, SYMBOL_COUNT, SymbolTables, TABLE_COUNT};
use super::kernel::{
    AnyKernel, BLOCK_BYTES, GROUP_CHANNELS, MAX_BLOCK_WEIGHT, MAX_HEAD_SIZE, get_block_offset,
};
use super::layer::{GroupPredictor, Layer, MAX_STEP, Transform};
use super::{FORMAT_VERSION, SparseCodec};
use crate::tensors::{Result, TensorReader, TensorWriter, reject_tensor};

impl SparseCodec {
    pub fn parse(file: &TensorReader) -> Result<Self> {
        let head_size = file.read_scalar("head_size")? as usize;
        if !(1..=MAX_HEAD_SIZE).contains(&head_size) || !head_size.is_multiple_of(GROUP_CHANNELS) {
            let requirement = format!("a multiple of {GROUP_CHANNELS}, up to {MAX_HEAD_SIZE}");
            return reject_tensor("head_size", requirement);
        }
        let channel_count = file.count_rows("0.means")?;
        if channel_count == 0 || !channel_count.is_multiple_of(head_size) {
            return reject_tensor("0.means", format!("a multiple of {head_size} channels"));
        }
        let frequencies = file.read_elements("frequencies", &[TABLE_COUNT, SYMBOL_COUNT])?;
        let Some(tables) = SymbolTables::new(frequencies.as_chunks().0.to_vec()) else {
            let requirement = format!("rows with an escape that add up to {FREQUENCY_SUM}");
            return reject_tensor("frequencies", requirement);
        };
        Ok(Self {
            layers: (0..file.count_layers())
                .map(|index| read_layer(file, index, channel_count, head_size))
                .collect::<Result<_>>()?,
            tables,
            kernel: AnyKernel::detect(),
        })
    }

    pub fn serialize(&self, model_digest: &[u8; 32], bytes_per_token: usize) -> Bytes {
        let mut file = TensorWriter::default();
        file.add_vector("format_version", &[FORMAT_VERSION]);
        file.add_vector("model_digest", model_digest);
        file.add_vector("bytes_per_token", &[bytes_per_token as i32]);
        file.add_vector("head_size", &[self.layers[0].head_size as i32]);
        let frequencies = cast_slice(&self.tables.frequencies);
        file.add_bytes::<u16>("frequencies", &[TABLE_COUNT, SYMBOL_COUNT], frequencies);
        for (index, layer) in self.layers.iter().enumerate() {
            write_layer(&mut file, index, layer);
        }
        file.serialize()
    }
}

fn write_layer(file: &mut TensorWriter, index: usize, layer: &Layer) {
    let get_name = |name: &str| format!("{index}.{name}");
    file.add_vector(&get_name("means"), &layer.means);
    file.add_vector(&get_name("gains"), &layer.gains);
    for (name, transform) in [
        ("analysis", &layer.analysis),
        ("synthesis", &layer.synthesis),
    ] {
        let (name, shape) = (get_name(name), [layer.means.len(), layer.head_size]);
        file.add_bytes::<i16>(&format!("{name}.weights"), &shape, &transform.weights);
        file.add_vector(&format!("{name}.scales"), &transform.scales);
    }
    let (group_indexes, block_counts): (Vec<_>, Vec<_>) = (layer.predictors.iter())
        .map(|predictor| (predictor.group_index as u16, predictor.blocks.len() as u16))
        .unzip();
    file.add_vector(&get_name("group_indexes"), &group_indexes);
    file.add_vector(&get_name("block_counts"), &block_counts);
    file.add_vector(&get_name("sources"), &layer.sources);
    let shape = [layer.sources.len(), BLOCK_BYTES];
    file.add_bytes::<i8>(&get_name("weights"), &shape, &layer.weights);
    file.add_vector(&get_name("factors"), &layer.factors);
    file.add_vector(&get_name("steps"), &layer.steps);
    file.add_vector(&get_name("table_indexes"), &layer.table_indexes);
}

fn read_layer(file: &TensorReader, index: usize, size: usize, head_size: usize) -> Result<Layer> {
    let get_name = |name: &str| format!("{index}.{name}");
    let read_transform = |name: &str| {
        Result::Ok(Transform {
            weights: file
                .read_bytes::<i16>(&format!("{index}.{name}.weights"), &[size, head_size])?,
            scales: file.read_elements(&format!("{index}.{name}.scales"), &[size])?,
        })
    };
    let group_count = size / GROUP_CHANNELS;
    let group_indexes: Vec<u16> = file.read_elements(&get_name("group_indexes"), &[group_count])?;
    let mut sorted_indexes = group_indexes.clone();
    sorted_indexes.sort_unstable();
    if !sorted_indexes
        .into_iter()
        .map(usize::from)
        .eq(0..group_count)
    {
        let requirement = format!("each value below {group_count} once");
        return reject_tensor(&get_name("group_indexes"), requirement);
    }
    let block_counts: Vec<u16> = file.read_elements(&get_name("block_counts"), &[group_count])?;
    let block_count = block_counts.iter().copied().map(usize::from).sum();
    let weights = file.read_bytes::<i8>(&get_name("weights"), &[block_count, BLOCK_BYTES])?;
    let layer = Layer {
        head_size,
        means: file.read_elements(&get_name("means"), &[size])?,
        gains: file.read_elements(&get_name("gains"), &[size])?,
        analysis: read_transform("analysis")?,
        synthesis: read_transform("synthesis")?,
        predictors: create_predictors(&group_indexes, &block_counts, &weights),
        sources: file.read_elements(&get_name("sources"), &[block_count])?,
        weights,
        factors: file.read_elements(&get_name("factors"), &[size])?,
        steps: file.read_elements(&get_name("steps"), &[size])?,
        table_indexes: file.read_elements(&get_name("table_indexes"), &[size])?,
    };
    let (weights, max_weight) = (
        cast_slice::<_, i8>(&layer.weights),
        i64::from(MAX_BLOCK_WEIGHT),
    );
    check_range(&get_name("weights"), weights, -max_weight, max_weight)?;
    let mut is_decoded = [vec![index > 0; group_count], vec![false; group_count]].concat();
    for predictor in &layer.predictors {
        let mut sources = layer.sources[predictor.blocks.clone()].iter();
        if !sources.all(|&source| is_decoded.get(usize::from(source)) == Some(&true)) {
            return reject_tensor(&get_name("sources"), "only earlier groups".into());
        }
        is_decoded[group_count + predictor.group_index] = true;
    }
    check_range(&get_name("steps"), &layer.steps, 1, MAX_STEP.into())?;
    let max_table_index = TABLE_COUNT as i64 - 1;
    check_range(
        &get_name("table_indexes"),
        &layer.table_indexes,
        0,
        max_table_index,
    )?;
    Ok(layer)
}

fn check_range(name: &str, values: &[impl Copy + Into<i64>], min: i64, max: i64) -> Result<()> {
    if (values.iter()).all(|&value| (min..=max).contains(&value.into())) {
        return Ok(());
    }
    reject_tensor(name, format!("values from {min} to {max}"))
}

/// `weights` has the blocks of all groups, in the order of `group_indexes`.
pub fn create_predictors(
    group_indexes: &[u16],
    block_counts: &[u16],
    weights: &[u8],
) -> Vec<GroupPredictor> {
    let (all_blocks, mut end) = (weights.as_chunks::<BLOCK_BYTES>().0, 0);
    let create_predictor = |(&group_index, &block_count): (&u16, &u16)| {
        let blocks = end..end + usize::from(block_count);
        end = blocks.end;
        let sum_weights = |output| {
            let weights = all_blocks[blocks.clone()].iter().flat_map(|block| {
                (0..GROUP_CHANNELS).map(move |input| block[get_block_offset(input, output)] as i8)
            });
            weights.map(i16::from).fold(0, i16::wrapping_add)
        };
        GroupPredictor {
            group_index: group_index.into(),
            weight_sums: from_fn(sum_weights),
            blocks,
        }
    };
    group_indexes
        .iter()
        .zip(block_counts)
        .map(create_predictor)
        .collect()
}
