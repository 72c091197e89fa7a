//! What the state codec takes from peers and calibration files.

use std::sync::LazyLock;

use bytes::Bytes;
use kvmesh_codec::{Channel, Codec, MAX_MAGNITUDE, SliceEncoder, read_model_digest};

/// Both versions, with few channels. With the real model's, the fuzzer ran only 4 inputs a second.
const CALIBRATIONS: [&[u8]; 2] = [
    include_bytes!("../../seeds/calibration/transform"),
    include_bytes!("../../seeds/calibration/sparse"),
];
static CODECS: LazyLock<[Codec; 2]> = LazyLock::new(|| {
    CALIBRATIONS.map(|content| Codec::parse(&Bytes::from_static(content)).unwrap())
});

/// `input` is a slice's index and its record from a peer.
pub fn check_coded_state(input: &[u8]) {
    let Some((&slice_index, data)) = input.split_first() else {
        return;
    };
    for codec in &*CODECS {
        let records = [Bytes::copy_from_slice(data)];
        let _ = codec.decode_records(&records, slice_index.into(), |_, _, channels| {
            check_magnitudes(channels)
        });
        check_round_trip(codec, slice_index.into(), data);
    }
}

pub fn check_calibration(input: &[u8]) {
    let content = Bytes::copy_from_slice(input);
    let _ = read_model_digest(&content);
    if let Ok(codec) = Codec::parse(&content) {
        check_round_trip(&codec, 0, input);
    }
}

/// Takes `data` as the floats of a slice, which must decode to what the encoder rounded them to.
fn check_round_trip(codec: &Codec, slice_index: usize, data: &[u8]) {
    let mut words = data.as_chunks().0.iter().cycle();
    let mut read_float = |_| words.next().map_or(0.0, |word| f32::from_le_bytes(*word));
    let mut encoder = SliceEncoder::new(codec, slice_index);
    let round_layer = |_| {
        let mut channels: Vec<Channel> = (0..codec.channel_count())
            .map(|_| std::array::from_fn(&mut read_float))
            .collect();
        encoder.round_layer(&mut channels);
        channels
    };
    let expected_layers: Vec<_> = (0..codec.layer_count()).map(round_layer).collect();
    let result = codec.decode_records(
        &[encoder.encode_record()],
        slice_index,
        |layer, _, channels| {
            check_magnitudes(channels);
            assert_eq!(channels, expected_layers[layer]);
        },
    );
    assert_eq!(result, Ok(()));
}

fn check_magnitudes(channels: &[Channel]) {
    assert!(
        channels
            .as_flattened()
            .iter()
            .all(|value| value.abs() <= MAX_MAGNITUDE)
    );
}
