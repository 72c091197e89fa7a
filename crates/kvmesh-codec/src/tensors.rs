//! The safetensors container of calibration files.

use bytemuck::Pod;
use bytes::Bytes;
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensorError, SafeTensors};

const _: () = assert!(cfg!(target_endian = "little"));

#[derive(Debug, thiserror::Error)]
pub enum CalibrationError {
    #[error(transparent)]
    Container(#[from] SafeTensorError),
    #[error("tensor {name} must have {requirement}")]
    InvalidTensor { name: String, requirement: String },
}

pub type Result<T> = std::result::Result<T, CalibrationError>;

pub fn reject_tensor<T>(name: &str, requirement: String) -> Result<T> {
    let name = name.into();
    Err(CalibrationError::InvalidTensor { name, requirement })
}

pub trait Element: Pod {
    const DATA_TYPE: Dtype;
}

macro_rules! implement_elements {
    ($($element:ty => $data_type:ident),*) => {$(
        impl Element for $element {
            const DATA_TYPE: Dtype = Dtype::$data_type;
        }
    )*};
}
implement_elements!(u8 => U8, i8 => I8, u16 => U16, i16 => I16, i32 => I32, f32 => F32);

pub struct TensorReader<'a> {
    content: &'a Bytes,
    tensors: SafeTensors<'a>,
}

impl<'a> TensorReader<'a> {
    pub fn new(content: &'a Bytes) -> Result<Self> {
        let tensors = SafeTensors::deserialize(content)?;
        Ok(Self { content, tensors })
    }

    pub fn has_tensor(&self, name: &str) -> bool {
        self.tensors.tensor(name).is_ok()
    }

    pub fn count_layers(&self) -> usize {
        let has_layer = |index: &usize| self.has_tensor(&format!("{index}.means"));
        (0..).take_while(has_layer).count()
    }

    pub fn count_rows(&self, name: &str) -> Result<usize> {
        Ok(*self.tensors.tensor(name)?.shape().first().unwrap_or(&0))
    }

    pub fn read_scalar(&self, name: &str) -> Result<i32> {
        Ok(self.read_elements(name, &[1])?[0])
    }

    pub fn read_elements<T: Element>(&self, name: &str, shape: &[usize]) -> Result<Vec<T>> {
        let bytes = self.read_bytes::<T>(name, shape)?;
        Ok(bytemuck::pod_collect_to_vec(&bytes))
    }

    /// Makes no copy.
    pub fn read_bytes<T: Element>(&self, name: &str, shape: &[usize]) -> Result<Bytes> {
        let (tensor, data_type) = (self.tensors.tensor(name)?, T::DATA_TYPE);
        if (tensor.dtype(), tensor.shape()) != (data_type, shape) {
            return reject_tensor(name, format!("type {data_type} and shape {shape:?}"));
        }
        Ok(self.content.slice_ref(tensor.data()))
    }
}

#[derive(Default)]
pub struct TensorWriter(Vec<(String, Dtype, Vec<usize>, Vec<u8>)>);

impl TensorWriter {
    pub fn add_vector<T: Element>(&mut self, name: &str, elements: &[T]) {
        self.add_bytes::<T>(name, &[elements.len()], bytemuck::cast_slice(elements));
    }

    pub fn add_bytes<T: Element>(&mut self, name: &str, shape: &[usize], bytes: &[u8]) {
        (self.0).push((name.into(), T::DATA_TYPE, shape.into(), bytes.into()));
    }

    pub fn serialize(&self) -> Bytes {
        let views = self.0.iter().map(|(name, data_type, shape, bytes)| {
            let view = TensorView::new(*data_type, shape.clone(), bytes);
            (name, view.expect("the shape fits the bytes"))
        });
        let content = safetensors::serialize(views, None);
        content.expect("the tensors are valid").into()
    }
}
