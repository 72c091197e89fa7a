//! The specification of the kernels. Its loops over tokens are vectorized by the compiler.

use super::{
    Block, GROUP_CHANNELS, Group, Kernel, PackedGroup, TILE_OUTPUTS, TransformTile,
    get_block_offset,
};
use crate::sparse::entropy::{
    DecoderEntries, FREQUENCY_SUM, INTERLEAVED_CHANNELS, MIN_STATE, PRECISION, WordStream,
    select_table,
};
use crate::sparse::layer::INPUT_SHIFT;
use crate::{Channel, SLICE_TOKENS};

#[derive(Clone, Copy)]
pub struct Portable;

impl Kernel for Portable {
    fn detect() -> Option<Self> {
        Some(Self)
    }

    fn pack_inputs(self, states: &Group, output: &mut PackedGroup) {
        for (byte, state) in output.0.iter_mut().zip(states.as_flattened()) {
            let input = state.saturating_add(1 << (INPUT_SHIFT - 1)) >> INPUT_SHIFT;
            *byte = input.clamp(-128, 127) as u8;
        }
    }

    fn multiply_blocks(
        self,
        inputs: &[PackedGroup],
        sources: &[u16],
        blocks: &[Block],
        _: &[i16; GROUP_CHANNELS],
        sums: &mut Group,
    ) {
        for (tile_index, output) in sums
            .as_chunks_mut::<TILE_OUTPUTS>()
            .0
            .iter_mut()
            .enumerate()
        {
            let mut sums = [[0_i16; SLICE_TOKENS]; TILE_OUTPUTS];
            for (&source, block) in sources.iter().zip(blocks) {
                let (channels, _) = inputs[usize::from(source)].0.as_chunks::<SLICE_TOKENS>();
                for (input, bytes) in channels.iter().enumerate() {
                    for (offset, sums) in sums.iter_mut().enumerate() {
                        let output = tile_index * TILE_OUTPUTS + offset;
                        let weight = i16::from(block[get_block_offset(input, output)] as i8);
                        for token in 0..SLICE_TOKENS {
                            let input = i16::from(bytes[token] as i8);
                            sums[token] = sums[token].wrapping_add(input * weight);
                        }
                    }
                }
            }
            *output = sums;
        }
    }

    fn transform_head(
        self,
        inputs: &[Channel<i16>],
        weights: &[TransformTile],
        sums: &mut [Channel<i32>],
    ) {
        let (pairs, _) = inputs.as_chunks::<2>();
        let outputs = sums.as_chunks_mut::<TILE_OUTPUTS>().0;
        for (output, tiles) in outputs.iter_mut().zip(weights.chunks(pairs.len())) {
            let mut sums = [[0_i32; SLICE_TOKENS]; TILE_OUTPUTS];
            for (pair, tile) in pairs.iter().zip(tiles) {
                let weights: [[i16; 2]; TILE_OUTPUTS] = bytemuck::cast(*tile);
                for (sums, weights) in sums.iter_mut().zip(weights) {
                    for (inputs, weight) in pair.iter().zip(weights) {
                        for token in 0..SLICE_TOKENS {
                            let product = i32::from(inputs[token]) * i32::from(weight);
                            sums[token] = sums[token].wrapping_add(product);
                        }
                    }
                }
            }
            *output = sums;
        }
    }

    fn decode_symbols(
        self,
        stream: &mut WordStream,
        entries: &DecoderEntries,
        table_indexes: &[u8],
        levels: Channel<u8>,
        codes: &mut [Channel<i16>],
    ) {
        let (mut position, last_position) = (stream.position, stream.words.len() - 1);
        for (index, (codes, &table_index)) in codes.iter_mut().zip(table_indexes).enumerate() {
            let states = &mut stream.states[index % INTERLEAVED_CHANNELS];
            for token in 0..SLICE_TOKENS {
                let quantile = states[token] as usize % FREQUENCY_SUM;
                let entry =
                    entries[select_table(table_index, levels[token]) * FREQUENCY_SUM + quantile];
                let [frequency, offset] =
                    [entry, entry >> PRECISION].map(|bits| bits % (1 << PRECISION));
                let state = (states[token] >> PRECISION) * frequency + offset;
                let refilled_state =
                    state << u16::BITS | u32::from(stream.words[position.min(last_position)]);
                states[token] =
                    std::hint::select_unpredictable(state < MIN_STATE, refilled_state, state);
                position += usize::from(state < MIN_STATE);
                codes[token] = (entry as i32 >> (2 * PRECISION)) as i16;
            }
        }
        stream.position = position;
    }
}
