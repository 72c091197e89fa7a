//! The only situations in which the grammar masks a token. Every other refusal fails the answer.

pub const SYNTAX_ERROR: Refusal = Refusal::Error("JSON's syntax");

/// What follows if the model prefers a byte that the grammar does not allow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    /// The model selects among the tokens that this choice allows.
    Choice(Choice),
    /// Has the violated rule.
    Error(&'static str),
}

/// None of these selects a boolean, a number, a free string or an optional key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Choice {
    /// The tag and the brace of a call that the client has required, or the model has started.
    CallStart,
    /// The `{`, `[` or `"` of a format's root, or of a value that the model starts as another of
    /// those three types, or as a rank in place of an `enum` of words. The prompt must then have the
    /// words and numbers of that value. A `null` that the schema allows is never masked.
    Opening,
    /// A missing required key of a format, in place of an undeclared key.
    RequiredKey,
    /// A string of a format's `enum` or `const`, or the name of a named `tool_choice`.
    Constant,
    /// The end of a container that is full or that the model has tried to end, after a format's
    /// required keys.
    Closing,
    /// A key's quote or colon, or a call's closing tag.
    Delimiter,
    /// This byte, after a converted scalar that the model has ended together with its answer.
    ScalarEnd(u8),
}

impl Choice {
    /// Refuses a byte with this choice if it `is_possible`, or else with a syntax error.
    pub fn create_refusal(self, is_possible: bool) -> Refusal {
        match is_possible {
            true => Refusal::Choice(self),
            false => SYNTAX_ERROR,
        }
    }

    /// Otherwise a token that also starts a value would select that value's type under the mask.
    pub fn may_start_value(self) -> bool {
        matches!(self, Self::CallStart | Self::Opening)
    }
}
