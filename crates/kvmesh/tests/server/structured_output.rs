//! Tool calls and JSON answers fit the client's schema, and schemas stay within limits.
