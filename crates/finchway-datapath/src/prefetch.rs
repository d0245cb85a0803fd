//! Cache prefetching. At a busy relay, a link or channel has left the cache by its next use.

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load all of `value`, so that its cache misses overlap.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_lines::<_, 0>(value);
}

/// Loads `buffer` only into the L2 cache, which can have more misses outstanding.
pub(crate) fn prefetch_buffer<T>(buffer: &[T]) {
    prefetch_lines::<_, 1>(buffer);
}

fn prefetch_lines<T: ?Sized, const LOCALITY: i32>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<_, LOCALITY>(start.wrapping_add(offset));
    }
}
