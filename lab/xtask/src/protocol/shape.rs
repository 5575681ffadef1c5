//! The shape of each serialisable type of a source file, as one version of the protocol has it.
//!
//! A shape is the type's text without what cannot change its encoding. It keeps the names of fields,
//! since only those tell that two numbers have changed places.

use anyhow::{Result, anyhow};
use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// Stands for a variant that the version lacks. It is dropped only at the end of its enum, because
/// anywhere else it would renumber the variants after it.
const LATER_VARIANT: &str = "(later)";

/// The name and the shape of each type that derives `Serialize`.
pub fn shapes(source: &str, version: u8) -> Result<Vec<(String, String)>> {
    let mut found = Vec::new();
    search(parse(source)?, &mut |item| {
        let words = item.iter().map(TokenTree::to_string);
        let mut name = words.skip_while(|it| it != "struct" && it != "enum").skip(1);
        // A macro's type is named `$name`.
        found.extend(name.find(|it| it != "$").zip(member(item, version)));
    });
    Ok(found)
}

/// Where the first field of each serialisable struct and variant begins, in order. It leaves out tuple
/// structs, generic types, and fields that have an attribute of serde's.
pub fn first_fields(source: &str) -> Result<Vec<usize>> {
    let first = |of: &[TokenTree]| {
        let TokenTree::Group(fields) = of.last()? else { return None };
        let field = split_members(fields.stream()).swap_remove(0);
        let is_plain = !split_attributes(&field).0.iter().any(|it| it.starts_with("serde("));
        field.first().filter(|_| is_plain).map(|it| it.span().byte_range().start)
    };
    let mut found = Vec::new();
    search(parse(source)?, &mut |item| match item {
        [.., kind, _name, TokenTree::Group(_)] if solid(kind) == "struct" => {
            found.extend(first(item))
        }
        [.., kind, _name, TokenTree::Group(variants)] if solid(kind) == "enum" => {
            found.extend(split_members(variants.stream()).iter().filter_map(|it| first(it)));
        }
        _ => {}
    });
    Ok(found)
}

fn parse(source: &str) -> Result<TokenStream> {
    source.parse().map_err(|error| anyhow!("{error}"))
}

/// Finds each type that derives `Serialize`.
fn search(tokens: TokenStream, found: &mut dyn FnMut(&[TokenTree])) {
    let tokens = Vec::from_iter(tokens);
    let ends_item = |token: &TokenTree| match token {
        TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
        token => token.to_string() == ";",
    };
    for item in tokens.split_inclusive(ends_item) {
        let (attributes, rest) = split_attributes(item);
        if attributes.iter().any(|it| it.starts_with("derive") && it.contains("Serialize")) {
            found(item);
        } else if !attributes.iter().any(|it| it == "cfg(test)") {
            for token in rest {
                let TokenTree::Group(group) = token else { continue };
                search(group.stream(), found);
            }
        }
    }
}

/// The shape of a type, a variant or a field. `None` if `version` does not encode it.
fn member(tokens: &[TokenTree], version: u8) -> Option<String> {
    let (attributes, mut rest) = split_attributes(tokens);
    let mut shape = String::new();
    for attribute in attributes.iter().filter(|it| it.starts_with("serde(")) {
        match (mark(attribute, "\"Since::<"), mark(attribute, "\"Until::<")) {
            (Some(added), _) if version < added => return None,
            (_, Some(dropped)) if version >= dropped => return None,
            (None, None) if attribute == "serde(skip)" => return None,
            (None, None) => shape += attribute,
            _ => {}
        }
    }
    if rest.first()?.to_string() == "pub" {
        let is_limited = ["(crate)", "(super)"].contains(&&*solid(rest.get(1)?));
        rest = &rest[1 + usize::from(is_limited)..];
    }
    if let [TokenTree::Ident(_), TokenTree::Group(fields)] = rest
        && let Some(first) = split_members(fields.stream()).first()
        && let first = String::from_iter(split_attributes(first).1.iter().map(solid))
        && let first = first.rsplit(':').next()?
        && first.starts_with("New<")
        && mark(first, "New<").is_some_and(|added| version < added)
    {
        return Some(LATER_VARIANT.to_owned());
    }
    for token in rest {
        match token {
            TokenTree::Group(group) => shape += &format!(" ({})", members(group.stream(), version)),
            token => shape += &format!(" {token}"),
        }
    }
    Some(shape)
}

fn members(tokens: TokenStream, version: u8) -> String {
    let all = split_members(tokens);
    let mut shapes = Vec::from_iter(all.iter().filter_map(|it| member(it, version)));
    while shapes.pop_if(|it| it == LATER_VARIANT).is_some() {}
    shapes.join(",")
}

/// At the commas that are not among a type's parameters.
fn split_members(tokens: TokenStream) -> Vec<Vec<TokenTree>> {
    let (mut members, mut depth) = (vec![Vec::new()], 0_u32);
    for token in tokens {
        match &*token.to_string() {
            "," if depth == 0 => {
                members.push(Vec::new());
                continue;
            }
            "<" => depth += 1,
            ">" => depth = depth.saturating_sub(1),
            _ => {}
        }
        members.last_mut().expect("there is always one").push(token);
    }
    members
}

/// The text of each leading attribute, comments included, and what follows them.
fn split_attributes(mut tokens: &[TokenTree]) -> (Vec<String>, &[TokenTree]) {
    let mut attributes = Vec::new();
    loop {
        tokens = match tokens {
            [hash, TokenTree::Group(group), rest @ ..] if hash.to_string() == "#" => {
                attributes.push(solid(&group.stream()));
                rest
            }
            [hash, _bang, _of_the_module, rest @ ..] if hash.to_string() == "#" => rest,
            // Those that a macro passes on.
            [_dollar, repeated, _star, rest @ ..] if solid(repeated).starts_with("(#[$") => rest,
            _ => return (attributes, tokens),
        }
    }
}

fn mark(text: &str, opening: &str) -> Option<u8> {
    text.split_once(opening)?.1.split_once('>')?.0.parse().ok()
}

fn solid(tokens: &impl ToString) -> String {
    tokens.to_string().split_whitespace().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str = "enum A { B { c: [u8; 4], d: Map<u8, u8> }, E(u8) }";

    fn of(item: &str, version: u8) -> Vec<(String, String)> {
        let source = format!("//! Doc.\n#[derive(Clone, Serialize)] {item} fn f() {{}}");
        shapes(&source, version).unwrap()
    }

    #[test]
    fn a_shape_follows_the_fields_and_not_their_layout() {
        assert_eq!(of(PLAIN, 7)[0].0, "A");
        let same = r#"pub(crate) enum A {
            /// Doc; }
            #[error("no")] B { c: [u8; 4], #[serde(skip)] s: Map<u8, u8>, d: Map<u8, u8>, },
            E(u8),
        }"#;
        assert_eq!(of(PLAIN, 7), of(same, 7));
    }

    #[test]
    fn a_marked_change_leaves_the_version_before_as_it_was() {
        for (old, new) in [
            ("c:", r#"#[serde(default, with = "Since::<8>")] b: Map<u8, u8>, c:"#),
            ("d:", r#"#[serde(with = "Until::<8>")] d:"#),
            ("E(u8)", "E(u8), F(New<8>, u8), G { /** Doc. */ new: New<8> }"),
        ] {
            let changed = PLAIN.replace(old, new);
            assert_eq!(of(&changed, 7), of(PLAIN, 7), "{changed}");
            assert_ne!(of(&changed, 8), of(PLAIN, 8), "{changed}");
        }
    }

    #[test]
    fn any_other_change_shows_in_the_version_before() {
        for (old, new) in [
            ("c:", "b: u8, c:"),
            ("c:", r#"#[serde(with = "Since::<7>")] b: u8, c:"#),
            ("c:", r#"#[serde(with = "Since::<8>")] c:"#),
            ("[u8; 4]", "[u8; 5]"),
            (", d: Map<u8, u8>", ""),
            ("E(u8)", "E(u8), F"),
            ("E(u8)", "F(New<8>), E(u8)"),
            ("E(u8)", "E(u8), F(Option<New<8>>)"),
        ] {
            assert_ne!(of(&PLAIN.replace(old, new), 7), of(PLAIN, 7), "{new}");
        }
    }
}
