//! A file that cannot be read or written costs only that file.
