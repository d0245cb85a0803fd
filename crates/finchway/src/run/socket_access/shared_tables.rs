//! Tells whether any two processes of the run may share a table of descriptors.
//!
//! LeakSanitizer shares one for a moment at each exit, which must not affect the rest of the run.

use std::{collections::HashMap, io, os::fd::OwnedFd};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, PidfdFlags, pidfd_open},
};

/// The supervisor does not learn a child's ID. But if each process shares its table with one child at
/// most, then one of any two that share a table is such a parent.
#[derive(Default)]
pub struct SharedTables {
    parents: HashMap<Pid, OwnedFd>,
    has_untracked_children: bool,
}

impl SharedTables {
    pub fn record_clone(&mut self, parent: Pid) -> io::Result<()> {
        self.remove_ended_parents();
        let descriptor = pidfd_open(parent, PidfdFlags::empty())?;
        self.has_untracked_children |= self.parents.insert(parent, descriptor).is_some();
        Ok(())
    }

    pub fn has_shared_table(&mut self) -> bool {
        self.remove_ended_parents();
        self.has_untracked_children || !self.parents.is_empty()
    }

    fn remove_ended_parents(&mut self) {
        self.parents.retain(|_, descriptor| {
            poll(
                &mut [PollFd::new(descriptor, PollFlags::IN)],
                Some(&Timespec::default()),
            ) != Ok(1)
        });
    }
}
