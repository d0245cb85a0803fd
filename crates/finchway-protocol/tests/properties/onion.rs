//! A cell crosses a circuit unchanged, or the next hop after the change rejects it.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use finchway_protocol::{
    ProtocolError,
    cell::CellSize,
    handshake::HopKeys,
    onion::{MAX_HOP_COUNT, Onion, REPORT_SIZE, Report, ReportKind, SealedReport, TAG_SIZE},
    reason::TeardownReason,
};
use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};
use strum::VariantArray;

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    Forward,
    Backward,
}

/// The onions of a circuit's nodes: the client at index 0, then each hop.
pub struct Circuit(Vec<Onion>);

impl Circuit {
    pub fn new(hop_count: usize) -> Self {
        let mut nodes = vec![Onion::default()];
        for position in 0..hop_count as u8 {
            let keys = HopKeys {
                forward: [2 * position + 1; 32],
                backward: [2 * position + 2; 32],
                transcript_hash: [0; 32],
                extensions: Default::default(),
            };
            nodes[0].add_hop(&keys);
            nodes.push(Onion::for_hop(position, &keys));
        }
        Self(nodes)
    }

    pub fn create_cell(&self, size: CellSize, fill_byte: u8) -> Vec<u8> {
        let mut cell = vec![0; size.to_bytes()];
        cell[..self.0[0].get_payload_size(size)].fill(fill_byte);
        cell
    }

    /// Applies the node that is `step_index` links away from the cell's origin.
    pub fn process_cell(
        &mut self,
        direction: Direction,
        step_index: usize,
        cell: &mut [u8],
    ) -> Result<(), ProtocolError> {
        let node_index = match direction {
            Direction::Forward => step_index,
            Direction::Backward => self.0.len() - 1 - step_index,
        };
        let onion = &mut self.0[node_index];
        match (direction, node_index) {
            (Direction::Forward, 0) | (Direction::Backward, 1..) => onion.seal_cell(cell),
            _ => onion.open_cell(cell).map(drop),
        }
    }

    /// Returns a report of the hop at `position` as the hop at `last_position` sends it.
    pub fn send_report(
        &mut self,
        kind: ReportKind,
        reason: TeardownReason,
        position: usize,
        last_position: usize,
    ) -> SealedReport {
        let report = self.0[position + 1].create_report(kind, reason).unwrap();
        self.wrap_report(kind, report, last_position..position)
    }

    fn wrap_report(
        &mut self,
        kind: ReportKind,
        report: SealedReport,
        positions: std::ops::Range<usize>,
    ) -> SealedReport {
        positions.rev().fold(report, |report, position| {
            self.0[position + 1].wrap_report(kind, report).unwrap()
        })
    }
}

#[derive(Clone, Debug)]
enum Fault {
    FlipBit(Index),
    /// Tags and padding are a small part of a cell, so they get their own share of the cases.
    FlipTrailingBit(Index),
    Repeat,
    Drop,
    Swap,
    Resize,
}

impl Fault {
    /// Changes `cells` so that `index` is the first invalid one. A cell precedes and follows it.
    fn apply_to(&self, cells: &mut Vec<Vec<u8>>, index: usize) {
        let length = cells[index].len();
        let mut flip_bit = |bit: usize| cells[index][length - 1 - bit / 8] ^= 1 << (bit % 8);
        match self {
            Self::FlipBit(bit) => flip_bit(bit.index(8 * length)),
            Self::FlipTrailingBit(bit) => flip_bit(bit.index(8 * 64)),
            Self::Repeat => cells.insert(index, cells[index - 1].clone()),
            Self::Drop => drop(cells.remove(index)),
            Self::Swap => cells.swap(index, index + 1),
            Self::Resize => cells[index].resize(512 + 2048 - length, 0),
        }
    }
}

fn generate_fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        any::<Index>().prop_map(Fault::FlipBit),
        any::<Index>().prop_map(Fault::FlipTrailingBit),
        select(&[Fault::Repeat, Fault::Drop, Fault::Swap, Fault::Resize][..]),
    ]
}

fn generate_direction() -> impl Strategy<Value = Direction> {
    select(&[Direction::Forward, Direction::Backward][..])
}

fn generate_size() -> impl Strategy<Value = CellSize> {
    select(&[CellSize::Small, CellSize::Large][..])
}

fn generate_report_kind() -> impl Strategy<Value = ReportKind> {
    select(&[ReportKind::Teardown, ReportKind::Draining][..])
}

proptest! {
    #![proptest_config(crate::create_config())]

    #[test]
    fn cells_arrive_unaltered_and_differ_on_every_link(
        hop_count in 1..=MAX_HOP_COUNT,
        cells in vec((generate_direction(), generate_size(), 0..2u8), 1..20),
    ) {
        let mut circuit = Circuit::new(hop_count);
        let mut prefixes = std::collections::HashSet::new();
        for (direction, size, fill_byte) in cells {
            let expected = circuit.create_cell(size, fill_byte);
            let mut cell = expected.clone();
            for step_index in 0..hop_count {
                circuit.process_cell(direction, step_index, &mut cell)?;
                prop_assert!(prefixes.insert(cell[..16].to_vec()));
            }
            circuit.process_cell(direction, hop_count, &mut cell)?;
            prop_assert_eq!(cell, expected);
        }
    }

    /// Toward the exit the next hop detects the fault, and otherwise the client at the latest. So a
    /// marked cell never reaches a hop that could recognize the mark.
    #[test]
    fn exactly_the_first_faulty_cell_is_rejected(
        hop_count in 1..=MAX_HOP_COUNT,
        direction in generate_direction(),
        sizes in vec(generate_size(), 3..8),
        (link_index, cell_index) in any::<(Index, Index)>(),
        fault in generate_fault(),
    ) {
        let mut circuit = Circuit::new(hop_count);
        let receiver_index = 1 + link_index.index(hop_count);
        let mut cells: Vec<_> = sizes.iter().map(|&size| circuit.create_cell(size, 7)).collect();
        for cell in &mut cells {
            for step_index in 0..receiver_index {
                circuit.process_cell(direction, step_index, cell)?;
            }
        }
        let faulty_index = 1 + cell_index.index(cells.len() - 2);
        fault.apply_to(&mut cells, faulty_index);
        let detector_index = match direction {
            Direction::Forward => receiver_index,
            Direction::Backward => hop_count,
        };
        let rejected_index = cells.iter_mut().position(|cell| {
            (receiver_index..=detector_index)
                .any(|step_index| circuit.process_cell(direction, step_index, cell).is_err())
        });
        prop_assert_eq!(rejected_index, Some(faulty_index));
    }

    #[test]
    fn a_report_names_its_hop_and_reason(
        position in 0..MAX_HOP_COUNT,
        kind in generate_report_kind(),
        reason in select(TeardownReason::VARIANTS),
    ) {
        let mut circuit = Circuit::new(MAX_HOP_COUNT);
        let reports = [(); 2].map(|()| circuit.send_report(kind, reason, position, 0));
        prop_assert_ne!(&reports[0].0[..16], &reports[1].0[..16], "nonce reuse");
        for report in reports {
            let expected = Report { position: Some(position as u8), reason };
            prop_assert_eq!(report.0.len(), REPORT_SIZE);
            prop_assert_eq!(circuit.0[0].open_report(kind, report), expected);
        }
    }

    #[test]
    fn a_hop_cannot_report_in_the_name_of_the_previous_one(
        position in 0..MAX_HOP_COUNT,
        kind in generate_report_kind(),
        reason in select(TeardownReason::VARIANTS),
    ) {
        let mut forged_report = SealedReport(vec![0; REPORT_SIZE]);
        forged_report.0[0] = reason as u8;
        let hop = &mut Circuit::new(MAX_HOP_COUNT).0[position + 1];
        prop_assert!(hop.wrap_report(kind, forged_report).is_err());
    }

    #[test]
    fn an_altered_report_is_charged_to_the_hop_that_altered_it(
        position in 1..MAX_HOP_COUNT,
        (altering_position, byte_index) in any::<(Index, Index)>(),
        kind in generate_report_kind(),
    ) {
        let mut circuit = Circuit::new(MAX_HOP_COUNT);
        let next_position = 1 + altering_position.index(position);
        let mut report = circuit.send_report(kind, TeardownReason::LinkTimeout, position, next_position);
        *byte_index.get_mut(&mut report.0) ^= 1;
        if byte_index.index(REPORT_SIZE) >= REPORT_SIZE - TAG_SIZE * next_position {
            prop_assert!(circuit.0[next_position].wrap_report(kind, report).is_err(), "padding");
            return Ok(());
        }
        let report = circuit.wrap_report(kind, report, 0..next_position);
        let expected = Report {
            position: Some(next_position as u8 - 1),
            reason: TeardownReason::ProtocolViolation,
        };
        prop_assert_eq!(circuit.0[0].open_report(kind, report), expected);
    }
}

/// A teardown overtakes the cell with the handshake's reply.
#[test]
fn a_report_of_a_hop_that_the_client_has_not_added_is_no_violation() {
    let report = Circuit::new(3).send_report(ReportKind::Teardown, TeardownReason::Finished, 2, 0);
    let expected = Report {
        position: Some(1),
        reason: TeardownReason::Neighbor,
    };
    let client = &mut Circuit::new(2).0[0];
    assert_eq!(client.open_report(ReportKind::Teardown, report), expected);
}

#[test]
fn sealing_into_another_buffer_equals_sealing_in_place() {
    let [first, second] = [(); 2].map(|()| Circuit::new(MAX_HOP_COUNT));
    let cell = first.create_cell(CellSize::Small, 7);
    for (mut first, mut second) in first.0.into_iter().zip(second.0) {
        let (mut expected, mut output) = (cell.clone(), vec![1; cell.len()]);
        first.seal_cell(&mut expected).unwrap();
        second.seal_cell_into(&cell, &mut output).unwrap();
        assert_eq!(output, expected);
        // The tag is now where zero padding must be.
        second.seal_cell_into(&expected, &mut output).unwrap_err();
    }
}

#[test]
fn a_report_with_an_unassigned_reason_still_names_its_hop() {
    let mut circuit = Circuit::new(3);
    let mut bytes = vec![0; REPORT_SIZE];
    bytes[0] = 200;
    // The middle's first teardown report, sealed as `docs/protocol.md` says.
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[4; 16]).unwrap());
    let nonce = Nonce::assume_unique_for_key(std::array::from_fn(|index| u8::from(index == 0)));
    let (text, trailer) = bytes.split_at_mut(REPORT_SIZE - 2 * TAG_SIZE);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), text);
    trailer[..TAG_SIZE].copy_from_slice(tag.unwrap().as_ref());
    let report = circuit.wrap_report(ReportKind::Teardown, SealedReport(bytes), 0..1);
    let expected = Report {
        position: Some(1),
        reason: TeardownReason::Unknown,
    };
    assert_eq!(
        circuit.0[0].open_report(ReportKind::Teardown, report),
        expected
    );
}
