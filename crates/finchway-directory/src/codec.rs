//! The binary encoding of every directory document: `postcard`, with bounded sequences.

use std::{fmt, io, marker::PhantomData, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
};

/// Leaves room for a post-quantum public key.
const MAX_UNKNOWN_FIELDS_SIZE: usize = 2048;

/// The fields that later releases add to a record or an entry. This release compares, hashes and
/// forwards them as opaque bytes. The pointer keeps an empty value small, since each slot has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnknownFields(Option<Arc<FieldBytes>>);

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FieldBytes(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_UNKNOWN_FIELDS_SIZE>")] Vec<u8>,
);

pub fn encode_value(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_vec(value).expect("directory documents have an encoding")
}

/// Ignores the bytes after the value, which are fields that a later release has appended.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| io::Error::other(format!("malformed directory document: {error:?}")))
}

/// Deserializes at most `MAX_LENGTH` elements. An element is larger in memory than on the wire, so
/// the limit on a message's size alone would be a loose bound on memory.
pub fn deserialize_bounded<'de, D, T, const MAX_LENGTH: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    deserializer.deserialize_seq(BoundedVisitor::<T, MAX_LENGTH>(PhantomData))
}

struct BoundedVisitor<T, const MAX_LENGTH: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Visitor<'de>
    for BoundedVisitor<T, MAX_LENGTH>
{
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at most {MAX_LENGTH} elements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_LENGTH));
        while let Some(element) = sequence.next_element()? {
            if elements.len() == MAX_LENGTH {
                return Err(Error::invalid_length(MAX_LENGTH + 1, &self));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}
