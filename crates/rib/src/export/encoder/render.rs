//! The bytes of one path for an update group, and where they go in the chunk.

use std::ops::Range;

use config::Destination;

use super::{Encoder, Offer, Quarantined, Rendered};
use crate::Path;
use crate::export::draft::FormNumber;
use crate::export::matrix::Matrix;
use crate::export::rows::{Level, SKIMMED_PER_READ};
use crate::export::update_group::{Admitted, UpdateGroup};
use crate::family::{TableFormat, spread};

impl<'a, F: TableFormat> Encoder<'a, F> {
    /// The part of `paths` that a group is sent of a decision.
    #[inline]
    pub(super) fn render(
        &mut self,
        group: &UpdateGroup,
        key: &F::Key,
        level: &Level<'a, F::Payload>,
    ) -> Result<Range<u32>, Quarantined> {
        self.read += group.cost_of_key();
        let key_class = group.class::<F>(key);
        let class = key_class ^ group.fingerprint();
        let name = (level.id, class);
        let at = (spread(u64::from(level.id) ^ class) >> 48) as usize & (self.decisions.len() - 1);
        if self.decisions[at].0 == name {
            return Ok(self.decisions[at].1.clone());
        }
        let (first, decision) = (self.paths.len() as u32, level.choice.decision);
        if !group.may_send::<F>(key) {
            return Ok(0..0);
        }
        if let Some(mut matrix) = self.matrix.take_if(|_| !decision.is_single()) {
            let rendered = self.render_by(&mut matrix, group, (key, key_class), level);
            self.read += std::mem::take(&mut matrix.read);
            self.matrix = Some(matrix);
            rendered?;
        } else if !decision.is_single() {
            self.render_ranked(group, key, (level, class))?;
        } else if let Some(path) = &decision.best() {
            self.check(path)?;
            let form = self.form(group, key, path);
            self.add_path(group, key, path, (form, group.has_path_ids().into(), None));
        }
        self.decisions[at] = (name, first..self.paths.len() as u32);
        Ok(first..self.paths.len() as u32)
    }

    #[inline]
    fn render_by(
        &mut self,
        matrix: &mut Matrix<'a, F::Payload>,
        group: &UpdateGroup,
        (key, class): (&F::Key, u64),
        level: &Level<'a, F::Payload>,
    ) -> Result<(), Quarantined> {
        for at in matrix.selection(level).picks() {
            let (pick, path) = matrix.pick(at);
            self.check(&path)?;
            let form = matrix.form(pick.path, (key, class), &mut self.draft);
            self.add_path(group, key, &path, (form, pick.path_id, Some(pick.payload)));
        }
        Ok(())
    }

    fn render_ranked(
        &mut self,
        group: &UpdateGroup,
        key: &F::Key,
        (level, class): (&Level<'a, F::Payload>, u64),
    ) -> Result<(), Quarantined> {
        for (path_id, path, payload) in group.select(level.choice) {
            self.check(&path)?;
            let form = self.form_once(group, key, (path, class));
            self.add_path(group, key, &path, (form, path_id as u8, Some(payload)));
        }
        Ok(())
    }

    #[inline]
    fn check(&self, path: &Path<'_>) -> Result<(), Quarantined> {
        guard::progress();
        match self.quarantine.holds_route(path.source, path.attrs) {
            true => Err(Quarantined),
            false => Ok(()),
        }
    }

    #[inline]
    fn add_path(
        &mut self,
        group: &UpdateGroup,
        key: &F::Key,
        path: &Path<'_>,
        (form, path_id, payload): (Option<FormNumber>, u8, Option<F::Payload>),
    ) {
        let Some(form) = form else {
            return;
        };
        let source =
            match group.may_include_source(path) && !group.returns_to_source::<F>(key, path) {
                true => self.draft.source(path.source),
                false => 0,
            };
        self.paths.push(Rendered {
            source,
            form,
            path_id,
            payload,
        });
    }

    fn form_once(
        &mut self,
        group: &UpdateGroup,
        key: &F::Key,
        name @ (path, _): (Path<'a>, u64),
    ) -> Option<FormNumber> {
        self.read += path.attrs.len() / SKIMMED_PER_READ;
        self.forms.get(&name).copied().unwrap_or_else(|| {
            if self.forms.capacity() == 0 {
                // To grow, it would hash all attributes again.
                self.forms.reserve(self.paths.capacity());
            }
            let form = self.form(group, key, &path);
            self.forms.insert(name, form);
            form
        })
    }

    #[inline]
    fn form(&mut self, group: &UpdateGroup, key: &F::Key, path: &Path<'a>) -> Option<FormNumber> {
        let admitted = group.admit(Destination::of::<F>(key), path, &mut self.scratch);
        let form = admitted.map(|it| match it {
            Admitted::AsStored => self.draft.stored_form(path.attrs),
            Admitted::Rewritten => self.draft.own_form(|out| self.scratch.write(out)),
        });
        let sent = form.and_then(|it| self.draft.attrs(it)).unwrap_or_default();
        self.read += group.cost_of_attributes(sent.len().max(path.attrs.len()));
        form
    }

    /// Whether a peer would see no difference. A new label alone is one.
    #[inline]
    pub(super) fn look_alike(
        &mut self,
        one: &Offer<F::Payload>,
        other: &Offer<F::Payload>,
    ) -> bool {
        (one.path_id, one.payload) == (other.path_id, other.payload)
            && (one.form == other.form || {
                let [one, other] = [one, other].map(|it| self.draft.attrs(it.form));
                self.read += one.map_or(0, <[u8]>::len) / SKIMMED_PER_READ;
                one == other
            })
    }
}
