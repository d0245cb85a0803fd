//! The binary encoding of frames and messages.
//!
//! Integers, strings and structs have [postcard]'s encoding. An enum starts with one byte, its tag,
//! which the definition states, so the order of the variants is not part of the wire format. Two
//! variants with the same tag do not compile.

use std::net::{IpAddr, SocketAddr};

use postcard::DeserializerError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DecodeError {
    /// The input ends within the value.
    Incomplete,
    Malformed,
}

/// The value does not fit the output, whose contents are then unspecified.
#[derive(Debug)]
pub(crate) struct OutputFull;

/// Both methods advance their slice past the value.
pub(crate) trait Wire<'a>: Sized {
    fn write_to(&self, output: &mut &mut [u8]) -> Result<(), OutputFull>;

    fn read_from(input: &mut &'a [u8]) -> Result<Self, DecodeError>;
}

/// Writes `value` to the start of `output`, and returns its length.
pub(crate) fn encode_value<'a>(
    value: &impl Wire<'a>,
    mut output: &mut [u8],
) -> Result<usize, OutputFull> {
    let capacity = output.len();
    value.write_to(&mut output)?;
    Ok(capacity - output.len())
}

pub(crate) fn write_postcard(
    value: &impl serde::Serialize,
    output: &mut &mut [u8],
) -> Result<(), OutputFull> {
    let encoded = postcard::to_slice(value, output).map_err(|_| OutputFull)?;
    let length = encoded.len();
    _ = output.split_off_mut(..length);
    Ok(())
}

pub(crate) fn read_postcard<'a, T: serde::Deserialize<'a>>(
    input: &mut &'a [u8],
) -> Result<T, DecodeError> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(|error| match error {
        DeserializerError::Decode(postcard::DecodeError::Pop(_)) => DecodeError::Incomplete,
        _ => DecodeError::Malformed,
    })?;
    Ok(value)
}

/// Implements [`Wire`] for types that contain no enum with implicit tags.
macro_rules! implement_wire_with_postcard {
    ($($type:ty),+) => {$(
        impl<'a> $crate::wire::Wire<'a> for $type {
            #[inline]
            fn write_to(&self, output: &mut &mut [u8]) -> Result<(), $crate::wire::OutputFull> {
                $crate::wire::write_postcard(self, output)
            }

            #[inline]
            fn read_from(input: &mut &'a [u8]) -> Result<Self, $crate::wire::DecodeError> {
                $crate::wire::read_postcard(input)
            }
        }
    )+};
}
pub(crate) use implement_wire_with_postcard;

implement_wire_with_postcard!(
    bool,
    u8,
    u16,
    u32,
    u64,
    Option<u64>,
    String,
    IpAddr,
    SocketAddr
);

/// A length, and that many bytes.
impl<'a> Wire<'a> for &'a [u8] {
    #[inline]
    fn write_to(&self, output: &mut &mut [u8]) -> Result<(), OutputFull> {
        write_postcard(&serde_bytes::Bytes::new(self), output)
    }

    #[inline]
    fn read_from(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        read_postcard(input)
    }
}

/// The bytes, without a length.
impl<'a, const LENGTH: usize> Wire<'a> for [u8; LENGTH] {
    fn write_to(&self, output: &mut &mut [u8]) -> Result<(), OutputFull> {
        let target = output.split_off_mut(..LENGTH).ok_or(OutputFull)?;
        target.copy_from_slice(self);
        Ok(())
    }

    fn read_from(input: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let bytes;
        (bytes, *input) = input.split_first_chunk().ok_or(DecodeError::Incomplete)?;
        Ok(*bytes)
    }
}

/// Defines an enum whose encoding is the variant's tag, followed by its fields in order.
///
/// A variant is written as in Rust and followed by `= tag`, but the fields of a tuple variant have
/// names too. The only permitted lifetime parameter is `'a`.
macro_rules! define_tagged_enum {
    (
        $(#[$attribute:meta])*
        pub enum $name:ident $(<$lifetime:lifetime>)? {$(
            $(#[$variant_attribute:meta])*
            $variant:ident
            $(($($element:ident: $element_type:ty),+))?
            $({$($(#[$field_attribute:meta])* $field:ident: $field_type:ty),+ $(,)?})?
            = $tag:literal,
        )+}
    ) => {
        $(#[$attribute])*
        pub enum $name $(<$lifetime>)? {$(
            $(#[$variant_attribute])*
            $variant
            $(($($element_type),+))?
            $({$($(#[$field_attribute])* $field: $field_type),+})?,
        )+}

        impl<'a> $crate::wire::Wire<'a> for $name $(<$lifetime>)? {
            #[inline]
            fn write_to(&self, output: &mut &mut [u8]) -> Result<(), $crate::wire::OutputFull> {
                use $crate::wire::Wire;

                match self {$(
                    Self::$variant $(($($element),+))? $({$($field),+})? => {
                        u8::write_to(&$tag, output)?;
                        $($(Wire::write_to($element, output)?;)+)?
                        $($(Wire::write_to($field, output)?;)+)?
                    }
                )+}
                Ok(())
            }

            #[inline]
            #[deny(unreachable_patterns)]
            fn read_from(input: &mut &'a [u8]) -> Result<Self, $crate::wire::DecodeError> {
                use $crate::wire::Wire;

                match u8::read_from(input)? {
                    $($tag => Ok(Self::$variant
                        $(($(<$element_type as Wire>::read_from(input)?),+))?
                        $({$($field: Wire::read_from(input)?),+})?
                    ),)+
                    _ => Err($crate::wire::DecodeError::Malformed),
                }
            }
        }
    };
}
pub(crate) use define_tagged_enum;

/// Defines an enum of one-byte codes, with a variant `Unknown` for the codes of later releases.
///
/// `Unknown` keeps its code, so that a relay can pass it on. It is not one of the `VARIANTS`.
macro_rules! define_code_enum {
    (
        $(#[$attribute:meta])*
        pub enum $name:ident {$(
            $(#[$variant_attribute:meta])*
            $variant:ident = $code:literal,
        )+}
    ) => {
        $(#[$attribute])*
        pub enum $name {
            $($(#[$variant_attribute])* $variant,)+
            /// A code that this release does not define.
            Unknown(u8),
        }

        impl strum::VariantArray for $name {
            const VARIANTS: &'static [Self] = &[$(Self::$variant),+];
        }

        impl From<$name> for u8 {
            fn from(value: $name) -> Self {
                match value {
                    $($name::$variant => $code,)+
                    $name::Unknown(code) => code,
                }
            }
        }

        impl From<u8> for $name {
            #[deny(unreachable_patterns)]
            fn from(code: u8) -> Self {
                match code {
                    $($code => Self::$variant,)+
                    _ => Self::Unknown(code),
                }
            }
        }

        impl<'a> $crate::wire::Wire<'a> for $name {
            fn write_to(&self, output: &mut &mut [u8]) -> Result<(), $crate::wire::OutputFull> {
                u8::from(*self).write_to(output)
            }

            fn read_from(input: &mut &'a [u8]) -> Result<Self, $crate::wire::DecodeError> {
                u8::read_from(input).map(Self::from)
            }
        }
    };
}
pub(crate) use define_code_enum;
