//! What the state codec takes from peers and calibration files.

use std::sync::LazyLock;

use bytes::Bytes;
use kvmesh_codec::{Codec, Encoder, MAX_MAGNITUDE, split_records};

/// One layer of 16 channels. With the real model's, the fuzzer ran only 4 inputs a second.
const CALIBRATION: &[u8] = include_bytes!("../../seeds/calibration/transform");
static CODEC: LazyLock<Codec> =
    LazyLock::new(|| Codec::parse(&Bytes::from_static(CALIBRATION)).unwrap());

/// `input` is a start position, a token count and the records of a peer's slice.
pub fn check_coded_state(input: &[u8]) {
    let Some((&[start, token_count], data)) = input.split_first_chunk() else {
        return;
    };
    if let Ok(records) = split_records(Bytes::copy_from_slice(data), usize::from(token_count % 17))
    {
        let _ = CODEC.decode_records(&records, start.into(), |_, rows| check_magnitudes(rows));
    }
    check_round_trip(&CODEC, start.into(), data);
}

pub fn check_calibration(input: &[u8]) {
    if let Ok(codec) = Codec::parse(&Bytes::copy_from_slice(input)) {
        check_round_trip(&codec, 0, input);
    }
}

/// Takes `data` as the floats of two tokens, which must decode to what the encoder rounded them to.
fn check_round_trip(codec: &Codec, start_position: usize, data: &[u8]) {
    let mut words = data.as_chunks().0.iter().cycle();
    let mut read_floats = || -> Vec<f32> {
        let read_float = |_| words.next().map_or(0.0, |word| f32::from_le_bytes(*word));
        (0..codec.channel_count()).map(read_float).collect()
    };
    let mut encoder = Encoder::new(codec, start_position, 2);
    let round_layer = |_| {
        let (mut keys, mut values) = (read_floats(), read_floats());
        encoder.round_layer(&mut keys, &mut values);
        let width = keys.len() / 2;
        [
            &keys[..width],
            &values[..width],
            &keys[width..],
            &values[width..],
        ]
        .concat()
    };
    let expected_layers: Vec<_> = (0..codec.layer_count()).map(round_layer).collect();
    let result = codec.decode_records(&encoder.encode_records(), start_position, |layer, rows| {
        check_magnitudes(rows);
        assert_eq!(rows, expected_layers[layer]);
    });
    assert_eq!(result, Ok(()));
}

fn check_magnitudes(rows: &[f32]) {
    assert!(rows.iter().all(|value| value.abs() <= MAX_MAGNITUDE));
}
