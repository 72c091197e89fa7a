//! A household's text goes only where its resident chose.
