//! A file that cannot be read or written costs no data.
