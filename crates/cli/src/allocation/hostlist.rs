//! Lists of nodes as schedulers write them: `login,rack[1-2]n[01-16,20]`.

/// Far more than any cluster has, and few enough that a slip cannot fill the memory.
const NAMES_MAX: usize = 1 << 16;

/// Keeps their order, which other lists of the scheduler's follow.
pub fn expand(list: &str) -> Result<Vec<String>, String> {
    let (mut names, mut rest) = (Vec::new(), list.trim());
    // Those that the current entry has given so far.
    let mut stems = vec![String::new()];
    loop {
        let (text, after) = rest.split_at(rest.find([',', '[']).unwrap_or(rest.len()));
        if let Some(odd) = text.chars().find(|&it| it == ']' || it.is_whitespace()) {
            return Err(format!("a node's name cannot have {odd:?} in it"));
        }
        stems.iter_mut().for_each(|it| it.push_str(text));
        if let Some(ranges) = after.strip_prefix('[') {
            let (ranges, after) = ranges.split_once(']').ok_or("a `[` has no `]`")?;
            let numbers = numbers_in(ranges)?;
            check_count(names.len() + stems.len() * numbers.len())?;
            let with_each =
                |stem: &String| Vec::from_iter(numbers.iter().map(|it| stem.clone() + it));
            (stems, rest) = (stems.iter().flat_map(with_each).collect(), after);
            continue;
        }
        if stems[0].is_empty() {
            return Err("a name is missing".into());
        }
        names.extend(std::mem::replace(&mut stems, vec![String::new()]));
        let Some(after) = after.strip_prefix(',') else { return Ok(names) };
        rest = after.trim_start();
    }
}

/// Each has as many digits as the first of its range, at least.
fn numbers_in(ranges: &str) -> Result<Vec<String>, String> {
    let mut numbers = Vec::new();
    for range in ranges.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let number = |it: &str| it.parse::<u32>().ok().filter(|_| !it.starts_with('+'));
        let bounds = number(first).zip(number(last)).filter(|(low, high)| low <= high);
        let (low, high) =
            bounds.ok_or_else(|| format!("`{range}` is no number and no rising range"))?;
        check_count(numbers.len() + (high - low) as usize)?;
        numbers.extend((low..=high).map(|it| format!("{it:00$}", first.len())));
    }
    Ok(numbers)
}

fn check_count(count: usize) -> Result<(), String> {
    (count <= NAMES_MAX).then_some(()).ok_or_else(|| format!("it has over {NAMES_MAX} names"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The right sides are what `scontrol show hostnames` of Slurm 22.05 prints.
    #[test]
    fn lists_expand_as_slurm_expands_them() {
        for (list, names) in [
            ("a", "a"),
            ("n[8-11],login", "n8 n9 n10 n11 login"),
            ("n[08-10,3]", "n08 n09 n10 n3"),
            ("r[1-2]n[001-002]", "r1n001 r1n002 r2n001 r2n002"),
            ("b.east,a-1", "b.east a-1"),
        ] {
            assert_eq!(expand(list).unwrap().join(" "), names);
        }
    }

    #[test]
    fn what_is_no_list_is_refused() {
        let huge = ["n[0-4294967295]", "n[1-999][1-999]"];
        for list in ["", "a,", ",a", "a b", "n[", "n]", "n[]", "n[2-1]", "n[a]", "n[[1]]"]
            .into_iter()
            .chain(huge)
        {
            assert!(expand(list).is_err(), "{list}");
        }
    }
}
