//! Whose a name is, and who else may open it.
//!
//! Each user has names of their own, and `~UID/NAME` is that user's `NAME`. A name says itself
//! with whom it is shared, so that there is no list to keep, to move or to lose:
//!
//! | a name that starts with | lets those users |
//! | --- | --- |
//! | `for/WHO,.../` | connect to it, or write to it |
//! | `with/WHO,.../` | also read it, or accept from it |

use super::{Owner, Users, Who};

/// What a call would do with a name, from the least to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    Send,
    Receive,
    Make,
}

pub struct Named {
    /// As the core and the arbiter know it: with its owner in front, unless that is root.
    pub name: String,
    pub may_make: bool,
}

impl Users {
    /// A refusal does not depend on whether anything has the name, and so does not reveal that.
    pub fn resolve(&self, user: &Owner, name: &str, wanted: Use) -> Result<Named, String> {
        // Administrators see names on their terminals.
        if name.contains(char::is_control) {
            return Err("a name may hold no control characters".to_owned());
        }
        let (owner, own) = match name.strip_prefix('~') {
            None => (user.uid, name),
            Some(rest) => (rest.split_once('/'))
                .and_then(|(uid, own)| Some((uid.parse().ok()?, own)))
                .filter(|(_, own)| !own.starts_with('~'))
                .ok_or(
                    "another user's name is written `~UID/NAME`, with the number from `id -u`",
                )?,
        };
        let most = if owner == user.uid || self.is_admin(user) {
            Some(Use::Make)
        } else {
            shared_use(user, own)
        };
        if most < Some(wanted) {
            let hint = "only its owner makes a name, and shares it as `for/WHO/NAME` to be written \
                        or `with/WHO/NAME` to be read too";
            return Err(format!("user {} may not use that name so; {hint}", user.uid));
        }
        let name =
            if owner == 0 || own.is_empty() { own.into() } else { format!("~{owner}/{own}") };
        Ok(Named { name, may_make: most == Some(Use::Make) })
    }
}

fn shared_use(user: &Owner, name: &str) -> Option<Use> {
    let mut parts = name.splitn(3, '/');
    let (how, list, _) = (parts.next()?, parts.next()?, parts.next()?);
    let list: Vec<Who> = list.split(',').map(str::parse).collect::<Result<_, _>>().ok()?;
    match how {
        _ if !user.is_among(&list) => None,
        "for" => Some(Use::Send),
        "with" => Some(Use::Receive),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_has_one_owner_and_says_who_else_may_use_it() {
        let users = Users { admins: vec![Who::Group(9)], ..Users::default() };
        let user = |uid, group| Owner {
            uid,
            gid: uid,
            groups: vec![group],
            source: super::super::Source::Kernel,
        };
        let (root, ann, bob, admin) = (user(0, 0), user(71, 5), user(72, 6), user(73, 9));
        for (user, name, most, resolved) in [
            (&root, "jobs", Some(Use::Make), "jobs"),
            (&ann, "jobs", Some(Use::Make), "~71/jobs"),
            (&ann, "~+071/jobs", Some(Use::Make), "~71/jobs"),
            (&admin, "~71/jobs", Some(Use::Make), "~71/jobs"),
            (&bob, "~71/jobs", None, ""),
            (&bob, "~0/jobs", None, ""),
            (&bob, "~0/for/everyone/out", Some(Use::Send), "for/everyone/out"),
            (&bob, "~71/for/1,72/a/b", Some(Use::Send), "~71/for/1,72/a/b"),
            (&bob, "~71/with/@6/a", Some(Use::Receive), "~71/with/@6/a"),
            (&bob, "~71/with/@5/a", None, ""),
            (&bob, "~71/with/72", None, ""),
            (&bob, "~71/a/with/72/a", None, ""),
            (&bob, "~72/~71/jobs", None, ""),
            (&root, "~0/~71/jobs", None, ""),
            (&bob, "~ann/jobs", None, ""),
            (&bob, "\x1b[2J", None, ""),
        ] {
            for wanted in [Use::Send, Use::Receive, Use::Make] {
                let found = users.resolve(user, name, wanted).ok().map(|it| it.name);
                assert_eq!(found.as_deref(), (Some(wanted) <= most).then_some(resolved), "{name}");
            }
        }
    }
}
