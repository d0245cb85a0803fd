//! The supply of spare circuits.

use super::simulation::Simulation;

#[test]
fn high_steady_demand_is_served_by_spares() {
    let mut simulation = Simulation::start([2, 3, 3]);
    let mut served_count = 0;
    for user_index in 0..840 {
        let index = simulation.request_stream(user_index, 443);
        served_count += usize::from(simulation.streams[index].circuit_id.is_some());
        if user_index % 7 == 6 {
            simulation.advance_time(0.05);
        }
    }
    assert!(served_count > 210, "served_count is {served_count} of 840");
}
