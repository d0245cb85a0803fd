//! Lets the program, which chooses the allocator, return the memory of a burst to the system.

use std::sync::OnceLock;

static RELEASE_FUNCTION: OnceLock<fn()> = OnceLock::new();

/// Makes each worker thread call `function` after it has freed much memory. Later calls have no effect.
///
/// An allocator returns pages only while it is called, which an idle node does not do.
pub fn set_release_function(function: fn()) {
    let _ = RELEASE_FUNCTION.set(function);
}

pub(crate) fn release_free_memory() {
    if let Some(function) = RELEASE_FUNCTION.get() {
        function();
    }
}
