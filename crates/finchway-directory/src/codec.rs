//! The binary encoding of every directory document: `postcard`, with bounded sequences.

use std::{fmt, io, iter, marker::PhantomData, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
    ser::SerializeSeq,
};

/// Leaves room for a post-quantum public key.
pub const MAX_UNKNOWN_FIELDS_SIZE: usize = 2048;

/// The fields that later releases add to a record or an entry. This release compares, hashes and
/// forwards them as opaque bytes. The pointer keeps an empty value small, since each slot has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnknownFields(Option<Arc<FieldBytes>>);

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FieldBytes(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_UNKNOWN_FIELDS_SIZE>")] Vec<u8>,
);

impl UnknownFields {
    pub fn from_value(value: &impl Serialize) -> Self {
        Self(Some(Arc::new(FieldBytes(encode_value(value)))))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |bytes| &bytes.0)
    }
}

pub fn encode_value(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_vec(value).expect("directory documents have an encoding")
}

pub fn compute_encoded_size(value: &impl Serialize) -> usize {
    postcard::serialized_size(value).expect("directory documents have an encoding")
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
    let mut elements: Vec<T> =
        deserializer.deserialize_seq(BoundedVisitor::<_, T, MAX_LENGTH>(PhantomData))?;
    elements.shrink_to_fit();
    Ok(elements)
}

/// Deserializes a string of at most `MAX_LENGTH` characters, and copies no longer one.
pub fn deserialize_text<'de, D: Deserializer<'de>, const MAX_LENGTH: usize>(
    deserializer: D,
) -> Result<Box<str>, D::Error> {
    let text = <&str>::deserialize(deserializer)?;
    match text.chars().nth(MAX_LENGTH) {
        None => Ok(text.into()),
        Some(_) => Err(Error::custom(format_args!(
            "expected at most {MAX_LENGTH} characters"
        ))),
    }
}

/// A sequence whose elements stay encoded in memory, because they are many times larger decoded.
#[derive(Clone, Debug)]
pub struct PackedSequence<T, const MAX_LENGTH: usize> {
    length: usize,
    bytes: Vec<u8>,
    element_type: PhantomData<T>,
}

impl<T: DeserializeOwned, const MAX_LENGTH: usize> PackedSequence<T, MAX_LENGTH> {
    pub fn iter_elements(&self) -> impl Iterator<Item = T> {
        let mut remaining_bytes = &self.bytes[..];
        let decode_element = move || {
            let element;
            (element, remaining_bytes) = postcard::take_from_bytes(remaining_bytes).ok()?;
            Some(element)
        };
        iter::from_fn(decode_element).take(self.length)
    }
}

impl<T, const MAX_LENGTH: usize> Default for PackedSequence<T, MAX_LENGTH> {
    fn default() -> Self {
        Self {
            length: 0,
            bytes: Vec::new(),
            element_type: PhantomData,
        }
    }
}

impl<T: Serialize, const MAX_LENGTH: usize> Extend<T> for PackedSequence<T, MAX_LENGTH> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        for element in elements {
            postcard::to_extend(&element, &mut self.bytes)
                .expect("directory documents have an encoding");
            self.length += 1;
        }
    }
}

impl<T: Serialize + DeserializeOwned, const MAX_LENGTH: usize> Serialize
    for PackedSequence<T, MAX_LENGTH>
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.length))?;
        self.iter_elements()
            .try_for_each(|element| sequence.serialize_element(&element))?;
        sequence.end()
    }
}

impl<'de, T: Serialize + Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de>
    for PackedSequence<T, MAX_LENGTH>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(BoundedVisitor::<_, T, MAX_LENGTH>(PhantomData))
    }
}

struct BoundedVisitor<Collection, T, const MAX_LENGTH: usize>(PhantomData<(Collection, T)>);

impl<'de, Collection: Default + Extend<T>, T: Deserialize<'de>, const MAX_LENGTH: usize>
    Visitor<'de> for BoundedVisitor<Collection, T, MAX_LENGTH>
{
    type Value = Collection;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at most {MAX_LENGTH} elements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Collection, A::Error> {
        let (mut elements, mut length) = (Collection::default(), 0);
        while let Some(element) = sequence.next_element()? {
            length += 1;
            if length > MAX_LENGTH {
                return Err(Error::invalid_length(length, &self));
            }
            elements.extend([element]);
        }
        Ok(elements)
    }
}
