//! Cache prefetching. At a busy relay, a link or channel has left the cache by its next use.
//! See `journal/busy-relay-time.md`.

const CACHE_LINE_SIZE: usize = 64;

/// The size of AWS-LC's `EVP_AEAD_CTX`, which holds an expanded key.
pub const CIPHER_STATE_SIZE: usize = 584;

/// Starts to load all of `value`, so that its cache misses overlap.
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_lines::<0>(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// Loads `buffer` only into the L2 cache, which can have more misses outstanding.
pub fn prefetch_buffer<T>(buffer: &[T]) {
    prefetch_lines::<1>(buffer.as_ptr().addr(), size_of_val(buffer));
}

/// Starts to load the first `byte_count` bytes of each allocation that `value` points to. It is for
/// the types of other crates, such as keys and maps, which do not reveal those addresses.
#[cfg(target_arch = "x86_64")]
pub fn prefetch_allocations<T>(value: &T, byte_count: usize) {
    /// Smaller words are lengths and tags, and prefetching an unmapped address costs a page walk.
    const MIN_ADDRESS: usize = 1 << 24;

    let start = std::ptr::from_ref(value).cast::<usize>();
    for index in 0..size_of::<T>() / size_of::<usize>() {
        let address: usize;
        #[expect(unsafe_code, reason = "safe code cannot read a private field")]
        // SAFETY: the word lies within `value`. Assembly gives even padding a defined value, and the
        // result is only a hint: a prefetch of any address has no effect on the program.
        unsafe {
            std::arch::asm!(
                "mov {}, [{}]",
                lateout(reg) address,
                in(reg) start.wrapping_add(index),
                options(nostack, preserves_flags, pure, readonly),
            );
        }
        if address >= MIN_ADDRESS {
            prefetch_lines::<1>(address, byte_count);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch_allocations<T>(_value: &T, _byte_count: usize) {}

fn prefetch_lines<const LOCALITY: i32>(address: usize, byte_count: usize) {
    let start = address & !(CACHE_LINE_SIZE - 1);
    for line in (start..address.saturating_add(byte_count)).step_by(CACHE_LINE_SIZE) {
        branches::prefetch_read_data::<u8, LOCALITY>(std::ptr::without_provenance(line));
    }
}
