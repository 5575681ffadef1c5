//! Records are named correctly however reads cut them.

use driftline_history::*;

#[test]
fn reads_of_any_size_name_every_byte() {
    let records = Records::new(7);
    let written: Vec<_> = (8..60).map(|len| Record { id: RecordId(len.into()), len }).collect();
    let bytes: Vec<u8> = written.iter().flat_map(|&record| records.bytes(record)).collect();
    for size in 1..100 {
        let (mut saved, mut pieces, mut finished) = (Parser::default(), Vec::new(), Vec::new());
        for read in bytes.chunks(size) {
            let moved = postcard::to_stdvec(&saved).unwrap();
            saved = postcard::from_bytes(&moved).unwrap();
            saved.feed(records, read, &mut pieces, |record| finished.push(record));
        }
        assert_eq!(finished, written);
        assert_eq!(pieces, written.iter().map(|record| record.whole()).collect::<Vec<_>>());
    }
}

#[test]
fn a_sharer_names_the_middle_of_the_largest_record() {
    let records = Records::new(7);
    let record = Record { id: RecordId((1 << RecordId::BITS) - 1), len: Record::BYTES_MAX };
    let (bytes, mut parser, mut pieces) = (records.bytes(record), Parser::default(), Vec::new());
    parser.feed(records, &bytes[..8], &mut pieces, drop);
    parser.feed(records, &bytes[800..880], &mut pieces, drop);
    let piece = |from, len| Piece { record: record.id, left: record.len - from, len };
    assert_eq!(pieces, [piece(0, 8), piece(800, 80)]);
}

#[test]
fn bytes_look_like_noise_and_differ_by_seed() {
    let record = Record { id: RecordId(1), len: 1 << 20 };
    let [one, other] = [1, 2].map(|seed| Records::new(seed).bytes(record));
    let mut counts = [0; 256];
    one.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    assert!(counts.iter().all(|count| (3_800..4_400).contains(count)), "{counts:?}");
    assert!(one.iter().zip(&other).filter(|(a, b)| a == b).count() < 4_400);
}
