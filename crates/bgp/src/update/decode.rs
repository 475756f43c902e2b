//! Taking an UPDATE apart, by RFC 4271 section 6.3 as revised by RFC 7606, whose sections the
//! comments here cite.
//!
//! Treating routes as withdrawn is only safe if we know which routes they are. So anything that
//! hides the prefixes resets the session, and almost nothing else does.

use std::net::IpAddr;

use super::{
    Fault, Problem, Update, Verdict,
    canonical::Collector,
    rules::{self, PASSED_ON},
};
use crate::{
    Dialect, Family, Ipv4, Notification, OpaquePayload, Reader,
    attributes::wire::{self, OPTIONAL, PARTIAL, Raw, code},
    family::{Field, Flaw, OwnAttribute},
    is_of_a_route,
    notification::UpdateError,
};

/// The buffers that decoding reuses.
#[derive(Debug, Default)]
pub(crate) struct UpdateDecoder {
    update: Update,
    collector: Collector,
}

impl UpdateDecoder {
    pub(crate) fn decode(
        &mut self,
        body: &[u8],
        dialect: &Dialect,
    ) -> Result<&Update, Notification> {
        // Section 3 (b).
        let [withdrawn, attributes, nlri] =
            split(body).ok_or_else(|| UpdateError::AttributeList.with(&[]))?;
        let update = &mut self.update;
        update.clear();
        self.collector.clear();
        if dialect.families.contains(Family::Ipv4) {
            let has_path_ids = dialect.add_path_in.contains(Family::Ipv4);
            (update.withdrawn[0].fill_unicast::<Ipv4>(Family::Ipv4, withdrawn, has_path_ids))
                .and_then(|()| {
                    update
                        .classic
                        .routes
                        .fill_unicast::<Ipv4>(Family::Ipv4, nlri, has_path_ids)
                })
                .ok_or_else(|| UpdateError::Network.with(&[]))?;
        }
        update.end_of_rib = (withdrawn.is_empty() && nlri.is_empty())
            .then(|| marked_family(attributes))
            .flatten()
            .filter(|&family| dialect.families.contains(family));
        let mut pass = Pass {
            dialect,
            attributes,
            update,
            collector: &mut self.collector,
            seen: [0; 4],
            has_routes: !nlri.is_empty(),
            next_hop: None,
            multiprotocol_next_hop: None,
            first_error: None,
        };
        pass.read_attributes()?;
        pass.finish()?;
        for announced in [&mut update.classic, &mut update.multiprotocol] {
            announced.routes.keep_unicast(&mut update.ignored);
        }
        Ok(&self.update)
    }
}

/// The withdrawn routes, the attributes and the NLRI.
fn split(body: &[u8]) -> Option<[&[u8]; 3]> {
    let mut reader = Reader::new(body);
    let mut field = || reader.u16().and_then(|len| reader.bytes(len.into()));
    Some([field()?, field()?, reader.rest()])
}

/// The family whose End-of-RIB has these attributes and no routes.
fn marked_family(attributes: &[u8]) -> Option<Family> {
    if attributes.is_empty() {
        return Some(Family::Ipv4);
    }
    let mut reader = Reader::new(attributes);
    let only =
        Raw::read(&mut reader).filter(|raw| raw.code == code::MP_UNREACH && reader.is_empty())?;
    Family::ALL
        .into_iter()
        .find(|family| only.value == family.numbers())
}

/// One pass over the attributes of one UPDATE.
struct Pass<'a> {
    dialect: &'a Dialect,
    attributes: &'a [u8],
    update: &'a mut Update,
    collector: &'a mut Collector,
    /// A bit for each type.
    seen: [u64; 4],
    /// The message announces something, be it of a family that we ignore.
    has_routes: bool,
    next_hop: Option<IpAddr>,
    multiprotocol_next_hop: Option<IpAddr>,
    /// The first fault that calls for a withdrawal, with the bytes at fault.
    first_error: Option<(Fault, &'a [u8])>,
}

impl<'a> Pass<'a> {
    fn read_attributes(&mut self) -> Result<(), Notification> {
        let attributes = self.attributes;
        let mut reader = Reader::new(attributes);
        while !reader.is_empty() {
            let rest = reader.rest();
            let Some(raw) = Raw::read(&mut reader) else {
                // Section 4: the total length still says where the NLRI field begins.
                let attribute = rest.get(1).copied().unwrap_or(0);
                let verdict = if holds_routes(attribute) {
                    Verdict::Reset
                } else {
                    Verdict::Withdraw
                };
                return self.report(
                    Fault {
                        attribute,
                        problem: Problem::Truncated,
                        verdict,
                    },
                    rest,
                );
            };
            let end = attributes.len() - reader.rest().len();
            let (is_first, kept) = (!self.has_seen(raw.code), self.collector.kept());
            let taken = self.take(raw, end);
            // These two are kept only to be merged into others.
            let is_merged = matches!(raw.code, code::AS4_PATH | code::AS4_AGGREGATOR);
            if is_first && is_of_a_route(raw.code) && (is_merged || self.collector.kept() == kept) {
                self.collector.note_dropped(raw);
            }
            if let Err(fault) = taken {
                self.report(fault, &rest[..rest.len() - reader.rest().len()])?;
            }
        }
        Ok(())
    }

    fn has_seen(&self, code: u8) -> bool {
        self.seen[usize::from(code / 64)] >> (code % 64) & 1 == 1
    }

    /// Takes in the attribute that ends `end` bytes into the attributes.
    fn take(&mut self, raw: Raw<'_>, end: usize) -> Result<(), Fault> {
        let fault = |problem, verdict| Fault {
            attribute: raw.code,
            problem,
            verdict,
        };
        // Section 3 (g).
        if self.has_seen(raw.code) {
            let verdict = if holds_routes(raw.code) {
                Verdict::Reset
            } else {
                Verdict::Discard
            };
            return Err(fault(Problem::Repeated, verdict));
        }
        self.seen[usize::from(raw.code / 64)] |= 1 << (raw.code % 64);
        // RFC 4760 section 3: NEXT_HOP means nothing without routes in the NLRI field.
        if raw.code == code::NEXT_HOP && self.update.classic.routes.routes().is_none() {
            return Ok(());
        }
        if let Some(own) = self.own_rule(raw.code) {
            return match (
                raw.flags & PASSED_ON == own.flags,
                (own.is_valid)(raw.value),
            ) {
                (false, _) => Err(fault(Problem::Flags, own.if_malformed)),
                (_, false) => Err(fault(Problem::Value, own.if_malformed)),
                _ => {
                    self.collector.keep(raw, end, true);
                    Ok(())
                }
            };
        }
        let Some(rule) = rules::rule(raw.code) else {
            // RFC 4271 sections 5 and 6.3, which RFC 7606 leaves as they are.
            match raw.flags & PASSED_ON {
                PASSED_ON if rules::is_never_passed_on(raw.code) => {}
                PASSED_ON => self.collector.keep(
                    Raw {
                        flags: raw.flags | PARTIAL,
                        ..raw
                    },
                    end,
                    false,
                ),
                OPTIONAL => {}
                _ => return Err(fault(Problem::Unknown, Verdict::Reset)),
            }
            return Ok(());
        };
        (rule.check(raw, self.dialect)).map_err(|fault| self.excuse_if_leaked(fault))?;
        let unreadable = fault(Problem::Value, Verdict::Reset);
        match raw.code {
            code::NEXT_HOP => self.next_hop = Reader::new(raw.value).array::<4>().map(IpAddr::from),
            code::MP_REACH => self.read_reach(raw.value).ok_or(unreadable)?,
            code::MP_UNREACH => self.read_unreach(raw.value).ok_or(unreadable)?,
            _ => self.collector.keep(raw, end, false),
        }
        match rule.sound_part(raw.value) {
            Some(Ok(sound)) if sound.len() < raw.value.len() => {
                Err(fault(Problem::Part, Verdict::Discard))
            }
            _ => Ok(()),
        }
    }

    /// The rule that the family of all the message's announcements has for an attribute, if it has one.
    #[inline]
    fn own_rule(&self, code: u8) -> Option<OwnAttribute> {
        OwnAttribute::CODES.contains(&code).then_some(())?;
        // RFC 7311 section 3.3: AIGP is off between ASes.
        (self.only_family()?.spec().codec?.own_attribute())
            .filter(|own| own.code == code && !(code == code::AIGP && self.dialect.external))
    }

    /// The family of MP_REACH_NLRI, unless the message also has routes in its NLRI field.
    fn only_family(&self) -> Option<Family> {
        (self.update.classic.routes.routes().is_none()).then_some(())?;
        // Some speakers repeat the attributes of a route when they withdraw it.
        let find = |code| wire::each(self.attributes).find(|raw| raw.code == code);
        let mut reader = Reader::new(find(code::MP_REACH).or(find(code::MP_UNREACH))?.value);
        self.agreed(reader.u16()?, reader.u8()?)
    }

    /// An attribute that has leaked from another network would have been dropped at our border anyway
    /// (RFC 9012 section 11), and must not cost the route. Nor must one that comes with no route.
    #[cold]
    fn excuse_if_leaked(&self, mut fault: Fault) -> Fault {
        let announces = wire::each(self.attributes).any(|raw| raw.code == code::MP_REACH);
        let is_needed = |family: Family| announces && family.needs_attribute(fault.attribute);
        if self.dialect.external
            && crate::INTERNAL_ATTRIBUTES.contains(&fault.attribute)
            && !self.only_family().is_some_and(is_needed)
        {
            fault.verdict = Verdict::Discard;
        }
        fault
    }

    fn agreed(&self, afi: u16, safi: u8) -> Option<Family> {
        Family::from_numbers(afi, safi).filter(|&family| self.dialect.families.contains(family))
    }

    fn read_reach(&mut self, value: &[u8]) -> Option<()> {
        let mut reader = Reader::new(value);
        let (afi, safi, next_hop_len) = (reader.u16()?, reader.u8()?, reader.u8()?);
        let next_hop = reader.bytes(next_hop_len.into())?;
        let _reserved = reader.u8()?;
        self.has_routes |= !reader.is_empty();
        let Some(family) = self.agreed(afi, safi) else {
            return Some(());
        };
        // Section 7.11: after a next hop of the wrong length, the routes cannot be trusted.
        self.multiprotocol_next_hop = Some(family.spec().next_hop.read(next_hop)?);
        let Update {
            multiprotocol,
            withdrawn: [.., invalid],
            faults,
            ..
        } = self.update;
        let form = (family, self.dialect.add_path_in.contains(family));
        let flawed = |flaw, path_id, key: &[u8]| {
            note_flaw(faults, code::MP_REACH, family, flaw);
            if matches!(flaw, Flaw::BadPayload | Flaw::AmbiguousLabels) {
                invalid.push(form, path_id, key, OpaquePayload::default());
            }
        };
        let field = Field::new(code::MP_REACH, family, self.dialect, self.attributes);
        (multiprotocol.routes).fill((family, reader.rest()), field, self.dialect, flawed)
    }

    fn read_unreach(&mut self, value: &[u8]) -> Option<()> {
        let mut reader = Reader::new(value);
        let Some(family) = self.agreed(reader.u16()?, reader.u8()?) else {
            return Some(());
        };
        let faults = &mut self.update.faults;
        let flawed = |flaw, _, _: &[u8]| note_flaw(faults, code::MP_UNREACH, family, flaw);
        let field = Field::new(code::MP_UNREACH, family, self.dialect, self.attributes);
        self.update.withdrawn[1].fill((family, reader.rest()), field, self.dialect, flawed)
    }

    #[cold]
    fn report(&mut self, fault: Fault, culprit: &'a [u8]) -> Result<(), Notification> {
        match fault.verdict {
            Verdict::Discard => {}
            Verdict::Withdraw => self.first_error = self.first_error.or(Some((fault, culprit))),
            Verdict::Reset => return Err(notification(fault, culprit)),
        }
        self.update.faults.push(fault);
        Ok(())
    }

    /// Section 3 (d), and the next hops. LOCAL_PREF is not insisted on: it has a default.
    fn missing_or_unusable(&self) -> Option<(u8, Problem)> {
        let classic = self.update.classic.routes.routes().is_some();
        let mandatory = &[code::ORIGIN, code::AS_PATH, code::NEXT_HOP][..2 + usize::from(classic)];
        if let Some(&missing) = mandatory.iter().find(|&&code| !self.has_seen(code)) {
            return Some((missing, Problem::Missing));
        }
        if self.next_hop.is_some_and(|next_hop| !is_host(next_hop)) {
            return Some((code::NEXT_HOP, Problem::Value));
        }
        let family = self.update.multiprotocol.routes.routes()?.family();
        let next_hop = self.multiprotocol_next_hop?;
        let is_extended = self.dialect.extended_next_hop.contains(family);
        let form = family.spec().next_hop;
        let usable =
            (is_host(next_hop) || !form.is_required()) && form.allows(next_hop, is_extended);
        (!usable).then_some((code::MP_REACH, Problem::Value))
    }

    fn finish(mut self) -> Result<(), Notification> {
        if !self.has_routes {
            // Section 5.2: the error may be the reason why we found no routes.
            return self
                .first_error
                .map_or(Ok(()), |(fault, culprit)| Err(notification(fault, culprit)));
        }
        if self.first_error.is_none() && self.update.announced().next().is_some() {
            let Some((attribute, problem)) = self
                .missing_or_unusable()
                .or_else(|| self.write_sets().err())
            else {
                return Ok(());
            };
            self.report(
                Fault {
                    attribute,
                    problem,
                    verdict: Verdict::Withdraw,
                },
                &[],
            )?;
        }
        self.update.is_treated_as_withdrawal = true;
        self.update.multiprotocol.routes.drop_payloads();
        Ok(())
    }

    fn write_sets(&mut self) -> Result<(), (u8, Problem)> {
        let sets = [
            (self.next_hop, &mut self.update.classic),
            (self.multiprotocol_next_hop, &mut self.update.multiprotocol),
        ];
        for (next_hop, set) in sets {
            if let Some(next_hop) = next_hop {
                let out = &mut set.attrs;
                // The set outlives this message, so it must be sound also if writing fails.
                out.clear();
                set.kept_len = 0;
                wire::write_next_hop(out, next_hop);
                self.collector
                    .write(self.attributes, self.dialect, out)
                    .ok_or((code::AS_PATH, Problem::Length))?;
                set.kept_len = out.len();
                self.collector.write_dropped(out);
            }
        }
        Ok(())
    }
}

/// A message may have thousands of flawed routes, so each kind of flaw is noted once.
#[cold]
fn note_flaw(faults: &mut Vec<Fault>, attribute: u8, family: Family, flaw: Flaw) {
    let (problem, verdict) = match flaw {
        Flaw::UnknownType => (Problem::RouteType(family), Verdict::Discard),
        Flaw::BadPayload => (Problem::Route(family), Verdict::Withdraw),
        Flaw::AmbiguousLabels => (Problem::AmbiguousLabels(family), Verdict::Withdraw),
        Flaw::BadKey | Flaw::Unbounded => (Problem::Route(family), Verdict::Discard),
    };
    let fault = Fault {
        attribute,
        problem,
        verdict,
    };
    if !faults.contains(&fault) {
        faults.push(fault);
    }
}

fn holds_routes(code: u8) -> bool {
    matches!(code, code::MP_REACH | code::MP_UNREACH)
}

/// Whether another router could forward to this address.
pub fn is_host(address: IpAddr) -> bool {
    let address = address.to_canonical();
    let is_unroutable = match address {
        // RFC 1122 section 3.2.1.3 and RFC 1112 section 4. FRR 8 resets its session over either.
        IpAddr::V4(address) => matches!(address.octets(), [0 | 240.., ..]),
        IpAddr::V6(address) => address.is_unicast_link_local(),
    };
    !(is_unroutable || address.is_unspecified() || address.is_loopback() || address.is_multicast())
}

/// The NOTIFICATION of RFC 4271 section 6.3.
fn notification(fault: Fault, culprit: &[u8]) -> Notification {
    match (fault.problem, fault.attribute) {
        (Problem::Repeated | Problem::Truncated, _) => UpdateError::AttributeList.with(&[]),
        (Problem::Unknown, _) => UpdateError::UnknownWellKnown.with(culprit),
        (Problem::Flags, _) => UpdateError::Flags.with(culprit),
        // RFC 4760 section 7.
        (_, code::MP_REACH | code::MP_UNREACH) => UpdateError::OptionalAttribute.with(culprit),
        (Problem::Length, _) => UpdateError::Length.with(culprit),
        (_, code::ORIGIN) => UpdateError::Origin.with(culprit),
        (_, code::AS_PATH) => UpdateError::AsPath.with(&[]),
        _ => UpdateError::OptionalAttribute.with(culprit),
    }
}
