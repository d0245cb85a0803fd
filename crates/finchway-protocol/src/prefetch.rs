//! Cache prefetching. At a busy relay, a link or channel has left the cache by its next use.
//! See `journal/busy-relay-time.md`.

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load all of `value`, so that its cache misses overlap.
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_lines::<0>(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// Loads `buffer` only into the L2 cache, which can have more misses outstanding.
pub fn prefetch_buffer<T>(buffer: &[T]) {
    prefetch_lines::<1>(buffer.as_ptr().addr(), size_of_val(buffer));
}

fn prefetch_lines<const LOCALITY: i32>(address: usize, byte_count: usize) {
    let start = address & !(CACHE_LINE_SIZE - 1);
    for line in (start..address.saturating_add(byte_count)).step_by(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<u8, LOCALITY>(std::ptr::without_provenance(line));
    }
}
