//! From a chain of policies, and one peer's variables, to the one list of terms that runs for that peer.
//!
//! A term is compiled once for each combination of the values that it uses, and a chain once for
//! each combination of its terms. So a thousand peers share all but what really differs between
//! them. That still multiplies what the file says, and is counted against a budget (I10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::compile::Compiler;
use super::expressions::TOO_MANY_CASES;
use super::sets::Sets;
use super::term::Term;
use super::{Age, Chain, Policy, Strictness, Vars, variables, written};
use crate::Verdict;
use crate::check::{Checked, require, resolve};
use crate::file::{At, File, Names};

/// The memory for all chains that have variables, whatever the budget.
const MOST_COPIED_BYTES: usize = 64 << 20;
/// The memory for the indexes of all chains' terms. Further chains try their terms in turn.
const MOST_INDEX_BYTES: usize = 32 << 20;
const LONGEST_CHAIN: usize = 64;
/// A chain's expressions that take more steps than these for a character may take only so many together.
/// The index does not help, as one path can have an AS for each of them.
const FEW_STEPS: usize = 128;
const MOST_STEPS: usize = 16_384;
/// Those under `not`, `any` and `all` are neither indexed nor matched in slices.
const MOST_NESTED_STEPS: usize = 512;

/// The values of variables, by their names.
type Values = BTreeMap<String, String>;

/// One policy of the file.
struct Named<'a> {
    written: &'a written::Policy,
    terms: Vec<Template>,
    /// Those of all its terms.
    variables: BTreeSet<String>,
}

enum Template {
    Fixed(Arc<Term>),
    /// With the names of its variables.
    Open(BTreeSet<String>),
}

/// Compiles the policies of one file, and counts the memory that they keep.
pub(crate) struct Policies<'a> {
    compiler: Compiler<'a>,
    named: BTreeMap<&'a str, Arc<Named<'a>>>,
    /// The terms that have variables, by where they stand in the text.
    instances: BTreeMap<(usize, Values), Arc<Term>>,
    chains: BTreeMap<(Chain, Values), Arc<Policy>>,
    /// Without the expressions.
    bytes: usize,
    copied_bytes: usize,
    index_bytes: usize,
    /// It gives up once it has made more.
    most_bytes: usize,
}

impl<'a> Policies<'a> {
    /// Checks every term that has no variable, whether any peer uses it or not.
    pub(crate) fn new(
        file: &'a File,
        text: &'a str,
        strictness: Strictness,
        most_bytes: usize,
    ) -> Checked<Policies<'a>> {
        let sets = Sets::of(file)?;
        let mut policies = Policies {
            bytes: sets.bytes(),
            compiler: Compiler::new(sets, text, strictness),
            named: BTreeMap::new(),
            instances: BTreeMap::new(),
            chains: BTreeMap::new(),
            copied_bytes: 0,
            index_bytes: 0,
            most_bytes,
        };
        for (name, written) in &file.policy {
            let named = policies.read(written)?;
            policies.named.insert(name, Arc::new(named));
        }
        Ok(policies)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes + self.compiler.expressions.bytes
    }

    fn read(&mut self, written: &'a written::Policy) -> Checked<Named<'a>> {
        let mut named = Named {
            written,
            terms: Vec::with_capacity(written.term.len()),
            variables: BTreeSet::new(),
        };
        let (mut names, mut steps) = (BTreeSet::new(), Steps::new(self.compiler.strictness.age));
        for term in &written.term {
            if let Some(name) = &term.name {
                let problem = "two terms of this policy have this name";
                require(
                    names.insert(name.as_str()),
                    name,
                    problem,
                    "rename one of them",
                )?;
            }
            require(
                !named.ends_with_a_verdict(),
                &term.then,
                "no route reaches this term, because the one before it decides every route",
                "move this term up, or give that one a `match`",
            )?;
            let variables = variables::of(term, &|it| self.compiler.sets.prefixes.contains_key(it));
            named.variables.extend(variables.iter().cloned());
            named.terms.push(if variables.is_empty() {
                let compiled = self.compile(term, Values::new())?;
                steps.add(&compiled, term)?;
                Template::Fixed(compiled)
            } else {
                Template::Open(variables)
            });
        }
        Ok(named)
    }

    fn compile(&mut self, written: &written::Term, values: Values) -> Checked<Arc<Term>> {
        let term = self.compiler.term(written, values)?;
        self.charge(term.bytes(), &written.then, "term")?;
        Ok(Arc::new(term))
    }

    fn charge<T>(&mut self, bytes: usize, at: &At<T>, what: &str) -> Checked<()> {
        self.bytes += bytes;
        if self.bytes() <= self.most_bytes {
            return Ok(());
        }
        Err(at.mistake(
            format!(
                "by this {what} the policies take more memory than some node's budget has for them"
            ),
            "raise `memory.budget_mib` by itself first, or shorten the filters",
        ))
    }

    pub(crate) fn have_variables(&self, names: &At<Names>) -> bool {
        let has = |name: &At<String>| {
            self.named
                .get(name.as_str())
                .is_some_and(|it| !it.variables.is_empty())
        };
        names.each().iter().any(has)
    }

    /// Without `vars`, a chain that has variables is only checked, and a policy without terms stands in for it.
    pub(crate) fn chain(&mut self, names: &At<Names>, vars: Option<&Vars>) -> Checked<Arc<Policy>> {
        let (chain, policies) = self.resolve(names)?;
        let mut values = Values::new();
        for (name, policy) in chain.names().zip(&policies) {
            for variable in &policy.variables {
                let Some(vars) = vars else {
                    return Ok(Arc::new(Policy::always(Verdict::Accept)));
                };
                if let Some(word) = vars.written(variable) {
                    self.compiler.require_quotes(word, &['+'])?;
                }
                values.insert(variable.clone(), vars.get(variable, name)?);
            }
        }
        let key = (chain, values);
        if let Some(known) = self.chains.get(&key) {
            return Ok(Arc::clone(known));
        }
        let (bytes_before, (chain, values)) = (self.bytes(), &key);
        let (mut terms, mut steps) = (Vec::new(), Steps::new(self.compiler.strictness.age));
        for (template, written) in policies
            .iter()
            .flat_map(|it| it.terms.iter().zip(&it.written.term))
        {
            let term = self.instance(template, written, values)?;
            steps.add(&term, written)?;
            terms.push(term);
        }
        let default = policies.last().and_then(|it| it.written.default);
        let mut policy = Policy::new(chain.clone(), terms, default.unwrap_or(Verdict::Reject));
        let index_bytes = policy.index.as_ref().map_or(0, |it| it.bytes());
        self.charge(
            size_of::<Policy>() + size_of_val(&*policy.terms) + index_bytes,
            names,
            "chain",
        )?;
        if !values.is_empty() {
            self.copied_bytes += self.bytes() - bytes_before;
        }
        require(
            self.copied_bytes <= MOST_COPIED_BYTES,
            names,
            "the peers' own copies of the terms that have variables would take over 64 MiB",
            "move long lists into named sets, and use `first_as` in place of expressions with variables",
        )?;
        let room_bytes = (MOST_INDEX_BYTES - self.index_bytes).min(self.most_bytes - self.bytes());
        let index_bytes = policy.index_terms(room_bytes);
        self.index_bytes += index_bytes;
        self.bytes += index_bytes;
        Ok(Arc::clone(
            self.chains.entry(key).or_insert(Arc::new(policy)),
        ))
    }

    fn resolve(&self, names: &At<Names>) -> Checked<(Chain, Vec<Arc<Named<'a>>>)> {
        let listed = names.each();
        let problem = format!("a chain has 1 to {LONGEST_CHAIN} policies");
        let fits = (1..=LONGEST_CHAIN).contains(&listed.len());
        require(fits, names, &problem, "join some of them, or leave it out")?;
        let (mut links, mut policies) = (Vec::<(String, usize)>::new(), Vec::<Arc<Named>>::new());
        for name in listed.iter() {
            let policy = resolve("policy", name, &self.named)?;
            let problem = format!("`{}` is in this chain twice", **name);
            require(
                links.iter().all(|it| it.0 != **name),
                name,
                &problem,
                "keep one",
            )?;
            if let Some(((earlier, _), before)) = links.last().zip(policies.last())
                && (before.written.default.is_some() || before.ends_with_a_verdict())
            {
                return Err(name.mistake(
                    format!("no route reaches `{}`, because `{earlier}` decides every route", **name),
                    format!("put `{earlier}` last, or take away its `default` or its last term's `action`"),
                ));
            }
            links.push((
                name.to_string(),
                policies.iter().map(|it| it.terms.len()).sum(),
            ));
            policies.push(policy);
        }
        Ok((Chain(links.into()), policies))
    }

    fn instance(
        &mut self,
        template: &Template,
        written: &written::Term,
        values: &Values,
    ) -> Checked<Arc<Term>> {
        let names = match template {
            Template::Fixed(term) => return Ok(Arc::clone(term)),
            Template::Open(names) => names,
        };
        let used = Values::from_iter(names.iter().map(|it| (it.clone(), values[it].clone())));
        let key = (written.then.span().start, used);
        if let Some(known) = self.instances.get(&key) {
            return Ok(Arc::clone(known));
        }
        let term = self.compile(written, key.1.clone())?;
        Ok(Arc::clone(self.instances.entry(key).or_insert(term)))
    }
}

impl Named<'_> {
    fn ends_with_a_verdict(&self) -> bool {
        match self.terms.iter().zip(&self.written.term).next_back() {
            Some((Template::Fixed(term), _)) => term.decides_everything(),
            Some((_, written)) => written.conditions.is_none() && written.then.action.is_some(),
            None => false,
        }
    }
}

/// What the AS-path expressions of some terms take together for each character of a path.
struct Steps {
    age: Age,
    costly: usize,
    nested: usize,
}

impl Steps {
    fn new(age: Age) -> Steps {
        Steps {
            age,
            costly: 0,
            nested: 0,
        }
    }

    fn add(&mut self, term: &Term, written: &written::Term) -> Checked<()> {
        let (own, nested) = term.expression_steps();
        self.costly += if own > FEW_STEPS { own } else { 0 };
        self.nested += nested;
        if let Some(text) = written
            .conditions
            .as_ref()
            .and_then(|it| it.as_path.as_ref())
        {
            let fits = self.costly <= MOST_STEPS || self.age == Age::Saved;
            require(fits, text, TOO_MANY_CASES[0], TOO_MANY_CASES[1])?;
        }
        require(
            self.nested <= MOST_NESTED_STEPS,
            &written.then,
            "by this term, there are too many AS-path expressions under `not`, `any` and `all` to be \
             matched in bounded time",
            "give each a term of its own, or join them with `|`",
        )
    }
}
