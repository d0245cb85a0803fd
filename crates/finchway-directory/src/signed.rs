//! A signature over opaque bytes, which a node can verify and forward without knowing every field.

use std::io;

use finchway_protocol::identity::{Identity, IdentityKey, Signature};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::codec::{decode_value, deserialize_bounded, encode_value};

const MAX_CONTENT_SIZE: usize = 16 * 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedBytes {
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_CONTENT_SIZE>")]
    content: Vec<u8>,
    #[serde(deserialize_with = "deserialize_bounded::<_, _, { size_of::<Signature>() }>")]
    signature: Vec<u8>,
}

impl SignedBytes {
    pub fn new(context: &str, value: &impl Serialize, key: &IdentityKey) -> Self {
        let content = encode_value(value);
        Self {
            signature: key.sign_message(context, &content).into(),
            content,
        }
    }

    pub fn is_signed_by(&self, context: &str, signer: &Identity) -> bool {
        signer.verify_signature(context, &self.content, &self.signature)
    }

    pub fn decode_unverified<T: DeserializeOwned>(&self) -> io::Result<T> {
        decode_value(&self.content)
    }
}
