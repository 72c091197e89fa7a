//! Creates a `Model` from llama.cpp's description of a GGUF file.

mod blocks;
mod files;
mod graph;
mod precision;
mod translation;

use std::path::PathBuf;
use std::ptr::NonNull;

use llama_cpp_sys_2 as sys;
use memmap2::MmapMut;

use self::files::TensorFiles;
use self::graph::Graph;
use self::precision::check_precision;
use self::translation::Translator;
use crate::matrix::Matrix;
use crate::model::{AttentionShape, Model, Network};
use crate::simd::Line;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// llama.cpp's own kernels may still run the model.
    #[error("{0}")]
    Unsupported(String),
    #[error("tensor {tensor} has a weight that is not finite")]
    NonFiniteWeight { tensor: String },
    #[error("cannot read {}: {source}", path.display())]
    Io {
        path: PathBuf,
        source: std::io::Error,
    },
    #[error("cannot allocate {byte_count} bytes for the weights: {source}")]
    Allocation {
        byte_count: usize,
        source: std::io::Error,
    },
}

/// A supported model whose weights are not in memory yet.
pub struct ModelLayout {
    files: TensorFiles,
    network: Network,
    /// By tensor name, in the order of their lines.
    matrices: Vec<(String, Matrix)>,
}

impl ModelLayout {
    /// Fails unless the graph and the weight types are supported.
    ///
    /// # Safety
    /// `llama_model` must be valid. It needs no weights, so load it with `no_alloc`.
    pub unsafe fn read(
        llama_model: NonNull<sys::llama_model>,
        file_paths: &[PathBuf],
    ) -> Result<Self, LoadError> {
        let files = TensorFiles::open(file_paths)?;
        // SAFETY: guaranteed by the caller.
        let graph = unsafe { Graph::build(llama_model) }?;
        let (network, matrices) = Translator::translate(&graph, &files)?;
        for (index, (layer, shape)) in network.layers.iter().zip(&network.shapes).enumerate() {
            check_precision(index, layer, shape)?;
        }
        Ok(Self {
            files,
            network,
            matrices,
        })
    }

    /// The size of the weight matrices in memory, where K-quants take up to 11 % more than in a file.
    pub fn count_weight_bytes(&self) -> usize {
        let last_lines =
            (self.matrices.last()).map(|(_, matrix)| matrix.locate_tiles(0..matrix.count_tiles()));
        last_lines.map_or(0, |lines| lines.end) * size_of::<Line>()
    }

    /// See [`Model::count_slice_bytes`].
    pub fn count_slice_bytes(&self) -> usize {
        let line_counts = self
            .network
            .shapes
            .iter()
            .map(AttentionShape::count_slice_lines);
        line_counts.sum::<usize>() * size_of::<Line>()
    }

    pub fn load_model(self) -> Result<Model, LoadError> {
        let byte_count = self.count_weight_bytes();
        let allocation_error = |source| LoadError::Allocation { byte_count, source };
        let mut weights = MmapMut::map_anon(byte_count).map_err(allocation_error)?;
        // Decoding reads every weight once per token. Without huge pages it is only slower.
        #[cfg(target_os = "linux")]
        let _ = weights.advise(memmap2::Advice::HugePage);
        for (name, matrix) in &self.matrices {
            (self.files).read_matrix(name, matrix, bytemuck::cast_slice_mut(&mut weights))?;
        }
        Ok(Model::new(
            self.network,
            weights.make_read_only().map_err(allocation_error)?,
        ))
    }
}

impl Model {
    /// Reads a [`ModelLayout`] and its weights.
    ///
    /// # Safety
    /// As for [`ModelLayout::read`].
    pub unsafe fn load(
        llama_model: NonNull<sys::llama_model>,
        file_paths: &[PathBuf],
    ) -> Result<Self, LoadError> {
        // SAFETY: guaranteed by the caller.
        unsafe { ModelLayout::read(llama_model, file_paths) }?.load_model()
    }
}
