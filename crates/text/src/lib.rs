//! Reads the files that operators type: secrets, lists and tables.
//!
//! No name in a table holds a space, a comma, a semicolon or a quote. So any of those separates two
//! cells, and a table may be typed by hand or saved by a spreadsheet.

use std::io::ErrorKind;
use std::path::Path;

/// Three names must fit in one of the agents' packets.
const MAX_NAME_BYTES: usize = 128;

/// Whether it can stand unquoted in a log, and unescaped in a metric's label.
pub fn is_name(text: &str) -> bool {
    let is_plain = |byte: u8| byte.is_ascii_graphic() && !b"\"\\".contains(&byte);
    (1..=MAX_NAME_BYTES).contains(&text.len()) && text.bytes().all(is_plain)
}

/// The file's text, without the byte-order mark that some editors add. An error names the file.
pub fn read_text(path: &Path) -> Result<String, String> {
    match std::fs::read_to_string(path) {
        Ok(text) => Ok(text.replace('\u{feff}', "")),
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            Err(format!("{}: this is not UTF-8 text; save it as UTF-8", path.display()))
        }
        Err(error) => Err(format!("{}: {error}", path.display())),
    }
}

/// The secret in a file: its lines, less the space around each, empty ones and comments. A comment
/// runs from a `#` at the start of a line, or after white space, to the end of that line.
pub fn read_secret(path: &Path) -> Result<String, String> {
    let text = read_text(path)?;
    let lines = text.split(['\n', '\r']).map(|it| before_comment(it).trim_ascii());
    let secret = Vec::from_iter(lines.filter(|it| !it.trim().is_empty())).join("\n");
    match (secret.is_empty(), text.contains('#')) {
        (true, true) => Err(format!(
            "{}: every line is a comment; add a secret, which must not begin with #",
            path.display()
        )),
        _ => Ok(secret),
    }
}

fn before_comment(line: &str) -> &str {
    let mut heads = line.match_indices('#').map(|(at, _)| &line[..at]);
    let head = heads.find(|it| it.chars().next_back().is_none_or(char::is_whitespace));
    head.map_or(line, str::trim_end)
}

/// Gives `take` each row but the `header`, which is optional, and comments and empty rows.
pub fn read_table(
    path: &Path,
    header: &[&str],
    mut take: impl FnMut(&[&str]) -> Result<(), String>,
) -> Result<(), String> {
    let (text, mut rows) = (read_text(path)?, 0);
    for (line, number) in text.lines().flat_map(|it| it.split('\r')).zip(1..) {
        let cells = line.split(|it: char| it.is_whitespace() || ",;\"'".contains(it));
        let cells = cells.filter(|it| !it.is_empty()).take_while(|it| !it.starts_with('#'));
        let row: Vec<_> = cells.collect();
        if row.len() <= header.len()
            && row.iter().zip(header).all(|(cell, title)| cell.eq_ignore_ascii_case(title))
        {
            continue;
        }
        let taken = match row.iter().position(|it| !is_name(it)).map(|at| at + 1) {
            Some(cell) => Err(format!(
                "cell {cell} is not a name of up to {MAX_NAME_BYTES} printable ASCII characters"
            )),
            None if !header.is_empty()
                && header.iter().all(|it| row.iter().any(|cell| cell.eq_ignore_ascii_case(it))) =>
            {
                Err(format!("the columns must be just these, in this order: {}", header.join(", ")))
            }
            None => take(&row),
        };
        taken.map_err(|why| format!("{}, line {number}: {why}", path.display()))?;
        rows += 1;
    }
    if rows == 0 { Err(format!("{}: it lists nothing", path.display())) } else { Ok(()) }
}

/// The names in a file, any number of them on a line.
pub fn read_list(path: &Path) -> Result<Vec<String>, String> {
    let mut names = Vec::new();
    read_table(path, &[], |row| {
        names.extend(row.iter().map(|it| it.to_string()));
        Ok(())
    })?;
    Ok(names)
}
