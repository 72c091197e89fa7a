//! Fits a codec to synthetic state, and checks the properties that a box relies on.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus as Generator;
use rand::{RngExt, SeedableRng};

use crate::fitting::{LayerSample, LayerStatistics, Matrix, fit_calibration};
use crate::{Channel, Codec, MAX_MAGNITUDE, MalformedRecord, SLICE_TOKENS, SliceEncoder};

const LAYER_COUNT: usize = 3;
const HEAD_SIZE: usize = 32;
const CHANNEL_COUNT: usize = 2 * HEAD_SIZE;
const DIVERGENCE: f64 = 0.002;
/// The metrics' diagonal. It makes a step about 0.1.
const METRIC_WEIGHT: f64 = 0.025;

static CALIBRATION: LazyLock<Bytes> = LazyLock::new(fit_synthetic_state);

/// By layer.
type Slice = Vec<Vec<Channel>>;

/// Each layer is the previous one's channels in reverse order, with an offset and a little noise.
fn draw_slice(rng: &mut Generator) -> Slice {
    let mut draw_channel = || [(); SLICE_TOKENS].map(|()| rng.random_range(-1.0..1.0_f32));
    let mut layers = vec![Vec::from_iter((0..CHANNEL_COUNT).map(|_| draw_channel()))];
    for index in 1..LAYER_COUNT {
        let add_noise = |channel: &Channel| {
            let noise = draw_channel();
            std::array::from_fn(|token| channel[token] + 5.0 + 0.1 * noise[token])
        };
        layers.push(layers[index - 1].iter().rev().map(add_noise).collect());
    }
    layers
}

fn fit_synthetic_state() -> Bytes {
    let statistics = || LayerStatistics {
        sample: LayerSample::new(CHANNEL_COUNT),
        metrics: vec![Matrix::identity(HEAD_SIZE).scale(METRIC_WEIGHT); 2],
    };
    let (mut layers, mut rng) = (
        [(); LAYER_COUNT].map(|()| statistics()),
        Generator::seed_from_u64(1),
    );
    for _ in 0..200 {
        for (layer, channels) in layers.iter_mut().zip(draw_slice(&mut rng)) {
            layer.sample.add_slices(&channels);
        }
    }
    fit_calibration(&layers, DIVERGENCE, &[7; 32], || ())
}

/// Returns the record, and rounds `slice`.
fn round_slice(codec: &Codec, slice_index: usize, slice: &mut Slice) -> Bytes {
    let mut encoder = SliceEncoder::new(codec, slice_index);
    slice
        .iter_mut()
        .for_each(|layer| encoder.round_layer(layer));
    encoder.encode_record()
}

fn decode_slices(
    codec: &Codec,
    first_index: usize,
    records: &[Bytes],
) -> Result<Vec<Slice>, MalformedRecord> {
    let mut slices = vec![Slice::new(); records.len()];
    codec.decode_records(records, first_index, |_, index, channels| {
        assert!(
            channels
                .as_flattened()
                .iter()
                .all(|value| value.abs() <= MAX_MAGNITUDE)
        );
        slices[index].push(channels.to_vec());
    })?;
    Ok(slices)
}

/// The fastest kernel, the fastest without AVX-512, and the portable one.
fn load_codecs() -> [Codec; 3] {
    let parse_file = || Codec::parse(&CALIBRATION).unwrap();
    [
        parse_file(),
        parse_file().with_baseline_kernel(),
        parse_file().with_portable_kernel(),
    ]
}

/// Ordinary slices, and ones that overflow every fixed-point format.
fn draw_varied_slices() -> Vec<Slice> {
    let mut rng = Generator::seed_from_u64(2);
    let factors = [
        1.0,
        1.0,
        0.0,
        3.0,
        10.0,
        100.0,
        1e4,
        1e30,
        f32::INFINITY,
        f32::NAN,
    ];
    let draw_scaled_slice = |factor: f32| {
        let mut slice = draw_slice(&mut rng);
        for value in slice.iter_mut().flatten().flatten() {
            *value *= if rng.random() {
                factor
            } else {
                factor.min(1.0)
            };
        }
        slice
    };
    factors.map(draw_scaled_slice).into()
}

#[test]
fn error_matches_the_requested_divergence_and_the_predictor_saves_bytes() {
    let ([codec, ..], mut rng) = (load_codecs(), Generator::seed_from_u64(3));
    let (mut squared_error, mut record_bytes) = (0.0, 0);
    for _ in 0..50 {
        let original = draw_slice(&mut rng);
        let mut rounded = original.clone();
        record_bytes += round_slice(&codec, 1, &mut rounded).len();
        let pairs = (original.iter().flatten().flatten()).zip(rounded.iter().flatten().flatten());
        squared_error += pairs
            .map(|(left, right)| f64::from(left - right).powi(2))
            .sum::<f64>();
    }
    // Leaning toward cheap codes adds a little.
    let divergence = METRIC_WEIGHT * squared_error / 2.0 / (50 * SLICE_TOKENS) as f64;
    assert!(
        (1.0..1.1).contains(&(divergence / DIVERGENCE)),
        "{divergence}"
    );
    // A channel has 4.6 bits without a prediction, and 1.6 with one. A token has 18 further bytes.
    let bytes_per_token = record_bytes / (50 * SLICE_TOKENS);
    assert!(
        bytes_per_token < 18 + CHANNEL_COUNT * (5 + 2 + 2) / 8,
        "{bytes_per_token}"
    );
    assert!(bytes_per_token.abs_diff(codec.bytes_per_token()) <= 2);
}

#[test]
fn every_kernel_decodes_exactly_what_every_kernel_rounded() {
    let results = load_codecs().map(|codec| {
        let mut slices = draw_varied_slices();
        let records: Vec<_> = (slices.iter_mut().enumerate())
            .map(|(index, slice)| round_slice(&codec, index, slice))
            .collect();
        assert!(decode_slices(&codec, 0, &records).unwrap() == slices);
        assert!(decode_slices(&codec, 3, &records[3..4]).unwrap() == slices[3..4]);
        (records, slices)
    });
    assert!(results[0] == results[2] && results[1] == results[2]);
}

#[test]
fn position_0_keeps_values_far_beyond_the_calibration() {
    let ([codec, ..], mut slice) = (load_codecs(), draw_slice(&mut Generator::seed_from_u64(4)));
    slice[1][5][0] = -3000.0;
    round_slice(&codec, 0, &mut slice);
    assert!((slice[1][5][0] + 3000.0).abs() <= 8.0, "{}", slice[1][5][0]);
}

#[test]
fn damaged_records_give_an_error_or_bounded_values_with_every_kernel() {
    let (codecs, mut rng) = (load_codecs(), Generator::seed_from_u64(5));
    for (slice_index, mut slice) in draw_varied_slices().into_iter().enumerate().step_by(4) {
        let record = round_slice(&codecs[0], slice_index, &mut slice);
        let decode_record = |bytes: &[u8]| {
            let records = [Bytes::copy_from_slice(bytes)];
            let [fast, baseline, portable] = codecs
                .each_ref()
                .map(|codec| decode_slices(codec, slice_index, &records));
            assert!(fast == portable && baseline == portable);
            fast
        };
        assert!(decode_record(&[&record[..], &[0; 2]].concat()).is_err());
        for index in (0..record.len()).step_by(3) {
            assert!(decode_record(&record[..index]).is_err(), "length {index}");
            let mut bytes = record.to_vec();
            bytes[index] ^= 1 << rng.random_range(0..8);
            let _ = decode_record(&bytes);
        }
    }
}

/// Boxes share state only if their calibrations and records are equal, whatever their CPUs are.
#[test]
fn calibration_and_records_give_the_stored_digest() {
    for thread_count in [1, 3] {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build();
        assert!(pool.unwrap().install(fit_synthetic_state) == *CALIBRATION);
    }
    let ([codec, ..], mut hasher) = (load_codecs(), blake3::Hasher::new());
    hasher.update(&CALIBRATION);
    for (index, mut slice) in draw_varied_slices().into_iter().enumerate() {
        hasher.update(&round_slice(&codec, index, &mut slice));
        hasher.update(bytemuck::cast_slice(&slice.concat()));
    }
    assert_eq!(&hasher.finalize().to_hex()[..16], "15f471b8284706fb");
}
