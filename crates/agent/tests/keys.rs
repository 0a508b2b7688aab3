//! A key file gives one key however it was saved, or an error that says why not.

use std::io;

use graywire_agent::read_key;

const SECRET: &str = "0123456789abcdef0123456789abcdef";

fn key_of(bytes: impl AsRef<[u8]>) -> io::Result<[u8; 16]> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(file.path(), bytes)?;
    read_key(file.path()).map(|it| it.0)
}

#[test]
fn what_an_editor_adds_is_no_part_of_the_secret() {
    let derived = blake3::derive_key("graywire agent key, version 1", SECRET.as_bytes());
    for (start, end) in [("", ""), ("", "\n"), ("\u{feff}", ""), ("\u{feff} ", "\r\n\r\n")] {
        assert_eq!(key_of(format!("{start}{SECRET}{end}")).unwrap(), derived[..16]);
    }
}

#[test]
fn comments_and_the_ends_of_lines_are_no_part_of_it() {
    let derive = |it: &str| blake3::derive_key("graywire agent key, version 1", it.as_bytes());
    let noted = format!("\u{feff}# The agents' key\r\n\r\n{SECRET}\r\n  # Changed in May\r\n");
    assert_eq!(key_of(noted).unwrap(), derive(SECRET)[..16]);
    // As `openssl rand -base64 64` prints it, and as a password may be.
    for secret in [format!("{SECRET}\n{SECRET}"), format!("{SECRET}#1")] {
        for end in ["\n", "\r\n", " \r"] {
            let saved = format!("{secret}\n").replace('\n', end);
            assert_eq!(key_of(saved).unwrap(), derive(&secret)[..16]);
        }
    }
    let error = key_of(format!("# The agents' key\n#{SECRET}\n")).unwrap_err();
    assert!(error.to_string().contains("every line is a comment"), "{error}");
}

#[test]
fn no_comment_ever_becomes_part_of_the_secret() {
    let mut random = fastrand::Rng::with_seed(11);
    for _ in 0..300 {
        let mut comment = || {
            let space = random.choice([" ", "\t", "\u{a0}", "  "]).unwrap();
            let words =
                ["Graywire's key for agents", " Graywire agent key", "#", "a#b # c", SECRET];
            (space, format!("#{}", random.choice(words).unwrap()))
        };
        let [(indent, heading), (space, remark)] = [comment(), comment()];
        let key = key_of(format!("{indent}{heading}\n{SECRET}{space}{remark}\n"));
        assert_eq!(key.unwrap(), key_of(SECRET).unwrap(), "{space:?} {remark}");
        for only in [heading.clone(), format!("{indent}{heading}\r\n\n")] {
            let error = key_of(only).unwrap_err();
            assert!(error.to_string().contains("every line is a comment"), "{error}");
        }
    }
}

#[test]
fn a_file_in_utf_16_is_refused() {
    let text = format!("\u{feff}{SECRET}\r\n");
    let error = key_of(Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap_err();
    assert!(error.to_string().contains("save it as UTF-8"), "{error}");
}
