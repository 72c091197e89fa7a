//! A command reports success only for a change that the mesh keeps.
