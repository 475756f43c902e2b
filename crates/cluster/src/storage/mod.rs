//! What each node keeps on its disk, and whose disks count.

pub(crate) mod disk;
mod old_formats;
pub(crate) mod record;
pub(crate) mod secrets;
pub(crate) mod voters;
