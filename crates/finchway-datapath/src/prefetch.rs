//! Cache prefetching. At a busy relay, a link or channel has left the cache by its next use.

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load all of `value`, so that its cache misses overlap.
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}
