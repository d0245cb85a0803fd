//! Turns a case's bytes into decisions. After the last byte, every decision is its first option.

pub(super) struct Choices<'a>(pub &'a [u8]);

impl Choices<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `count` is at most 256.
    pub fn choose_index(&mut self, count: usize) -> usize {
        self.0
            .split_off_first()
            .map_or(0, |&byte| usize::from(byte) % count)
    }

    pub fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.choose_index(values.len())]
    }

    /// Returns true for one of `count` decisions.
    pub fn choose_one_in(&mut self, count: usize) -> bool {
        self.choose_index(count) == count - 1
    }

    /// Returns a number of at most `max_bit_count` bits. All magnitudes are equally likely.
    pub fn choose_size(&mut self, max_bit_count: usize) -> usize {
        let limit = 1u128 << self.choose_index(max_bit_count + 1);
        (limit * (128 + self.choose_index(128) as u128) / 256) as usize
    }
}
