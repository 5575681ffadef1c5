//! A violation's evidence leads to the events behind it, and to no others.

use driftline_history::*;

use crate::script::*;

#[test]
fn the_story_of_a_lost_write_has_its_stream_and_its_moves_and_no_bystander() {
    let mut s = Script::default();
    s.wait(100_000);
    let [(writer, reader), (other_writer, other_reader)] = [(); 2].map(|()| s.pipe(0, 1));
    let (lost, delivered) = (s.write(writer), s.write(other_writer));
    s.gets(other_reader, data(&[delivered.whole()]));
    s.migrate(reader.process, 2);
    s.close(writer);
    s.gets(reader, Ok(Reply::End));
    s.note(What::Finished { drained: false });

    let dir = tempfile::tempdir().unwrap();
    let files = [dir.path().join("history")];
    write_events(&s.events, &files[0]).unwrap();
    let evidence = check_files(&files).unwrap().violations[0].to_string();
    let subject = Subject::first_in(&evidence).unwrap();
    assert_eq!(subject, Subject::Stream(writer.stream()));
    for subject in [subject, Subject::Process(reader.process)] {
        let mut story = Vec::new();
        trace(&files, &[(subject, String::new())], &mut story).unwrap();
        let story = String::from_utf8(story).unwrap();
        for wanted in [&format!("{lost:?}"), "gets Saved", "Running", "calls Close", "gets End"] {
            assert!(story.contains(wanted), "{wanted} in {story}");
        }
        assert!(!story.contains(&format!("{delivered:?}")), "{story}");
    }
}
