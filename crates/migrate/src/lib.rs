//! Moving in from another route reflector: [`import`] turns its configuration into ours, and
//! [`compare`] finds the routes on which the two then differ. No node runs any of this.

pub mod compare;
pub mod import;
