//! Values that a file or a command line states as text, with errors that show the accepted forms.

use std::{fmt, marker::PhantomData};

use serde::de;

#[derive(Debug, thiserror::Error)]
#[error("{text:?} {cause}; expected {expected_forms}")]
pub struct ParseValueError {
    text: String,
    cause: &'static str,
    expected_forms: &'static str,
}

pub trait TextValue: Sized {
    const EXPECTED_FORMS: &'static str;

    /// Parses `text`, whose whitespace is single ASCII spaces. An error is a predicate of `text`.
    fn parse_normalized(text: &str) -> Result<Self, &'static str>;

    fn parse_text(text: &str) -> Result<Self, ParseValueError> {
        // Text copied from a web page has a no-break space before the unit.
        let words: Vec<_> = text.split_whitespace().collect();
        Self::parse_normalized(&words.join(" ")).map_err(|cause| ParseValueError {
            text: text.to_owned(),
            cause,
            expected_forms: Self::EXPECTED_FORMS,
        })
    }
}

/// Makes the error for a bare number show the accepted forms too.
pub struct TextVisitor<T>(pub PhantomData<T>);

impl<T: TextValue> de::Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(T::EXPECTED_FORMS)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        T::parse_text(text).map_err(E::custom)
    }
}

/// Implements `FromStr`, `Serialize` and `Deserialize` for types that are `TextValue + Display`.
macro_rules! implement_text_conversions {
    ($($value:ty),*) => {$(
        impl std::str::FromStr for $value {
            type Err = $crate::ParseValueError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Self::parse_text(text)
            }
        }

        impl serde::Serialize for $value {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $value {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str($crate::text::TextVisitor(std::marker::PhantomData))
            }
        }
    )*};
}

pub(crate) use implement_text_conversions;
